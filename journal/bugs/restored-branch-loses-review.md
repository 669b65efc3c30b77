# A provisional branch that is deleted and pushed again loses its review (open)

**Found by** a tester (a model), on real processes.

**Symptom.** In a cut, a user pushes `fix` with a review at the replica, deletes it, and pushes it again. Reopening the review is refused, also after
the cut. If a colleague has pushed a `fix` there too, it succeeds, with the colleague's branch as the source.

**Likely cause.** `StoredNames` skips the stored name of a deleted alias, so the second push gets `SITE/fix-2`. `PushNames` then frees `SITE/fix`,
which the closed review still names.

**Fix.** No fix tried.

**Test.** `AliasDefectsTest.reviewReopensAfterItsProvisionalBranchIsPushedAgain` and `reopenedReviewDoesNotTakeAnotherUsersBranch` are expected to
fail.
