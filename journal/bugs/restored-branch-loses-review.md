# A provisional branch that was deleted and pushed again lost its review

**Found by** a tester (a model), on real processes.

**Symptom.** In a cut, a user pushes `fix` with a review at the replica, deletes it, and pushes it again. Reopening the review is refused, also after
the cut. If a colleague has pushed a `fix` there too, it succeeds, with the colleague's branch as the source.

**Cause.** `StoredNames` skips the stored name of a deleted alias, so the second push gets `SITE/fix-2`. `PushNames` then frees `SITE/fix`,
which the closed review still names.

**Fix.** The second push takes the stored name of its user's deleted alias, so at the same commit it is a restoration and keeps its identity through the claim. A rescue replaces that deleted alias too.

That alone would miss a push at another commit, at another site, or after the cut. So a review whose provisional source was deleted reopens with the branch that its creator now has under
the pushed name (`RecreatedSources`). It never takes another user's provisional branch that has got the stored name.

**Cost.** One more range read for a new provisional branch.

**Tests.** In `AliasDefectsTest`: `reviewReopensAfterItsProvisionalBranchIsPushedAgain`, `reopenedReviewDoesNotTakeAnotherUsersBranch`, `reviewFollowsItsAuthorsNewBranchAtAnotherCommit` and
`reviewDoesNotReopenWithAnotherUsersProvisionalBranch`, which failed before the fix, and `restoredProvisionalBranchKeepsItsAliasInARescue`.
