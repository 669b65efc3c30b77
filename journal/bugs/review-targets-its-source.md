# A rename made a review target its own source

- **Found by:** An independent tester, which was a model.
- **Symptom:** A user deleted `feature`, the target of a review of `feature-v2`, and renamed `feature-v2` to `feature`. The next rename
  answered 500.
- **Cause:** `BranchReviews.renameBranch` did not check the resulting reviews. The next rename then wrote the review twice from one version.
- **Fix:** A rename is refused if it would give a review one branch as source and target, or give a branch two reviews to one target. A
  review that is already in that state is renamed once.
- **Test:** `ReviewTargetTest.renameCannotMakeAReviewTargetItsSource`. The rename of an already affected review has no test.
- **Cost:** None.
