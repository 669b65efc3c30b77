# A stale upload undid a colleague's split of a commit

- **Found by:** An independent tester, which was a model.
- **Symptom:** A colleague moves a file of an uploaded commit into a new commit below it. The author rebases the old commit and uploads it,
  which replaces the colleague's revision. No content is lost.
- **Cause:** `RevisionGuard` classified the split as a rebase, because the old commit, replayed on the new parent, gives the same tree.
- **Fix:** A colleague's rebase onto a new parent review counts as an edit if replaying it on the old parent does not give the old commit.
  A rebase onto a target or the same parent review that has gained part of the change is still no edit. So moving lines into the existing
  parent review is not recognized (read).
- **Test:** `StackUploadTest.refusesRebaseOfACommitThatAColleagueHasSplit`, which was an expected failure.
- **Cost:** One more comparison for each such revision.
