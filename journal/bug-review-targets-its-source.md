# Open: review targets its source

**Found by:** an independent tester, a model.

**Symptom:** A rename can make a review target its own source, and the next rename answers 500.

**Cause:** `BranchReviews.renameBranch` does not validate the resulting source and target.

**Fix:** Not attempted yet.

**Test:** `ReviewTargetTest`, expected to fail.
