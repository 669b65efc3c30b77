# A review stayed open after its commits were pushed to its target

- **Found by:** The developers, which were models.
- **Symptom:** The review stayed open with an empty diff until someone merged or closed it.
- **Cause:** A push updated only the reviews of which the branch is the source.
- **Fix:** `TargetWorker` searches the new commits of each target for the heads of its open reviews, and their owner marks them as merged by
  the pusher. A new leader searches the last hour's updates again. A review that is missed all the same, as before the upgrade, stays open,
  and merging it changes only its state.
- **Still open:** A deletion of the source branch in the same push, or before the worker has run, closes the review as unmerged.
  `ReviewTargetTest.reviewIsMergedIfOnePushMergesAndDeletesItsBranch` is expected to fail.
- **Test:** `ReviewTargetTest.reviewIsMergedWhenItsCommitsArePushedToTheTarget`.
- **Cost:** One background walk of the new commits for each update of a branch that open reviews target.
