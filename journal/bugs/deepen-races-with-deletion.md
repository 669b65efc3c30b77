# A branch's deletion could corrupt a clone that is being deepened

- **Found by:** An independent tester, which was a model, once in 1,435 fetches under load.
- **Symptom:** `git fetch --deepen` with protocol version 0 over HTTP exits with 0, and `git fsck` then reports a broken link. It needs a fetched
  branch to be deleted between the fetch's requests. `git http-backend` 2.39.5 fails in the same way. Version 2, Git's default, is not affected.
- **Cause:** Like Git, each request deepens only the shallow commits that a current ref reaches. The client applies the boundary of the
  first response to the pack of the last one.
- **Left open then:** The server cannot detect it. The last request does not repeat the announced boundary, and can reach another node. It is
  identical to the request of a client whose branch was deleted before the fetch, so a refusal would fail each later `--deepen` of such a clone.
  Deepening unreachable commits too would make the boundary independent of the refs, but would send abandoned history that Git's server omits.
- **Test:** `UploadPackComparisonTest.deepeningSendsTheAnnouncedHistoryOfADeletedBranch`.
- **Fixed:** Version 0 over HTTP now does deepen every shallow commit that the project has. The abandoned history is a valid answer, and
  any reader can fetch it by ID. Sending it without announcing it would keep Git's boundary, but leave commits without parents in the pack, which
  `transfer.fsckObjects` refuses. Version 2 and SSH answer as before. Pruning between two requests of one fetch could still change the boundary.
