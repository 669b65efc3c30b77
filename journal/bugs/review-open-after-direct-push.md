# A review stayed open after its commits were pushed to its target

- **Found by:** The developers, which were models.
- **Symptom:** The review stayed open with an empty diff until someone merged or closed it.
- **Cause:** A push updated only the reviews of which the branch is the source.
- **Fix:** `TargetWorker` searches the new commits of each target for the heads of its open reviews, and their owner marks them as merged by
  the pusher. A new leader searches the last hour's updates again. A review that is missed all the same, as before the upgrade, stays open,
  and merging it changes only its state.
- **Deletions:** A deletion of the source branch in the same push, or before the worker had run, left the review closed as unmerged.
  The review now records that a deletion closed it. It becomes merged if the target's update was earlier, or is a push by the same user.
- **Test:** `ReviewTargetTest.reviewIsMergedWhenItsCommitsArePushedToTheTarget` and `reviewIsMergedIfOnePushMergesAndDeletesItsBranch`.
- **Cost:** One background walk of the new commits for each update of a branch that such reviews target. After a deletion, the review is
  briefly closed, and sends a second `closed` webhook when it becomes merged.

**Fixed.** A push that reworded the head and brought it to the target left the review open, because a rewritten commit was recognized by
its message. It is now also recognized by its change (`ReviewFactsTest.onePushThatRewordsAndMergesAReviewMarksItAsMerged`).
