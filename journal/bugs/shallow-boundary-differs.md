# Not a bug: the boundary of a shallow fetch can differ from Git's

- **Found by:** The developers, which were models, in a [comparison with Git](../library-audit.md).
- **Symptom:** After `--shallow-since` or `--shallow-exclude`, a client keeps history that Git's server would have cut off. With commit times
  out of order, the boundary can differ too. The server always declares its boundary, and `git fsck` passed in every case.
- **Cause:** Git also declares commits shallow that a merge on the new boundary hides. Legate does not.
- **Not fixed:** A client that lacks such a commit still records it as shallow, and fails fatally when a later fetch deepens past it.
  Copying Git's answer would bring that failure. In the comparison, 14 commands failed only against Git, and none only against Legate.
- **Test:** `FetchComparisonTest.keepsAtLeastTheHistoryThatGitKeepsBehindAMerge`. Both answers are valid, and the guarantees say so.
