# A stale upload undid a colleague's split of a commit

- **Found by:** An independent tester, which was a model.
- **Symptom:** A colleague moved a file of an uploaded commit into a new commit below it. The author rebased the old commit and uploaded it,
  which replaced the colleague's revision. No content was lost.
- **Cause:** `RevisionGuard` classified the split as a rebase, because the old commit, replayed on the new parent, gives the same tree.
- **Fix:** It refuses a rebase of the revision before a colleague's that is no rebase of the colleague's own, if that one has an open
  parent review which the push omits or has only as an outdated commit.
- **Test:** `StackUploadTest.refusesRebaseOfACommitThatAColleagueHasSplit`, seen to fail.
- **Cost:** Two more comparisons for each such revision. A colleague's fix of the parent that repeats a part of the child counts as a split.
- **Undone attempt:** It counted the split as an edit. Any later partition of the commit was then outdated, so its changes were dropped.
  `acceptsAnotherPartitionOfAColleaguesSplit` tests that. The present check only refuses.
