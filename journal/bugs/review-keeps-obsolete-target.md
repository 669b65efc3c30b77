# A review kept a target that was merged, deleted or renamed

- **Found by:** Independent testers, which were models.
- **Symptom:** A stack of kept branches read as merged, but `main` had only its first review. A review stayed on a deleted target after `gh
  pr merge --delete-branch`, or after a merge or a rename during a cut. The branches page deleted a target without a warning.
- **Cause:** `MergeService` retargeted once, and only if the merge itself deleted the branch. A rename moved only the reviews that its site
  knew.
- **Fix:** `TargetSuccessors` derives the next target from stored state, and a ref's history records its new name. `TargetWorker` applies
  that at the review's owner until it holds. Until then the review cannot merge into the merged branch, or into one whose merge is pending.
  A kept branch passes on its reviews only if it is a topic branch: moving the reviews of `develop` to `main` would be worse than the bug.
- **Test:** `ReviewTargetTest` and `BranchPageTest.warnsBeforeDeletingTheTargetOfAnOpenReview`.
  The tester's script merges to a protected branch in a cut, which is now refused, so the test uses an unprotected target.
- **Cost:** A shard's leader makes one index lookup for each changed branch, and a new leader scans its projects' targets. An unprotected long-lived branch looks like a topic branch until it has been the source or the target of a merge.
