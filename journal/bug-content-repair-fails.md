# The runbook's repair of missing content did not repair

- **Found by** a tester, a model, who deleted a file on every node of a site and followed "Content is missing".
- **Symptom:** the push of all objects was acknowledged, but clones still got 500 and backups failed. An asset that was uploaded again
  still answered 500 at the replica.
- **Cause:** only another node's objects could replace a lost pack, so it stayed in the manifest. The upload of an LFS object or asset
  that the project listed already wrote no record.
- **Fix:** if no node supplies a replacement, `RedundancyCheck` reads the copy without the pack. The node drops the pack if the rest is
  readable, is closed under reachability, and has every object that a ref, a review or a retained record names. Each upload of an LFS
  object writes a record. A field of the command selects that, so that logged commands evaluate as before.
- **Still open:** a retained payload that names the lost file, such as an undelivered push's, keeps the repair from ending. A project in
  which a retained record names a purged commit, or one that no clone has, keeps the pack and needs a restore (read). No repair asks
  another site for objects.
- **Cost:** a repeated upload is one more record. A repair without a peer can read the whole project at each attempt.
- **Tests:** `LostPackTest`, of which `repairEndsAlthoughARetainedPayloadNamesThePack` is expected to fail, and
  `MissingContentTest.uploadOfALostAssetReachesTheOtherSite`.
