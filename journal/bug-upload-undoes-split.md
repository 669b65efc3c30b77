# Open: a stale upload undoes a colleague's split of a commit

- **Found by:** An independent tester, which was a model.
- **Symptom:** A colleague moves a file of an uploaded commit into a new commit below it. The author rebases the old commit and uploads it,
  which replaces the colleague's revision. No content is lost.
- **Cause:** `RevisionGuard` classifies the split as a rebase, because the old commit, replayed on the new parent, gives the same tree.
- **Fix:** None. A rebase onto a target or a parent that has gained part of the change has the same trees, and must not count as an edit.
- **Test:** `StackUploadTest.refusesRebaseOfACommitThatAColleagueHasSplit`, expected to fail.
- **Cost:** None.
- **Undone attempt:** A rebase onto a new parent review counted as an edit if its reverse replay failed. A tester showed that any later
  partition of the commit then counted as outdated, so its changes were dropped. `acceptsAnotherPartitionOfAColleaguesSplit` tests that.
