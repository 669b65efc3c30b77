# An approval was discarded for code that the review lacked

- **Found by:** An independent tester, which was a model.
- **Symptom:** An approval is `contributor` in two cases. The voter's push was squashed into `main`, and the branch was reset and
  reused. Or the voter amended a parent and cleanly rebased its child, and the parent then merged. Another user's approval counts.
- **Cause:** `Contributions` reverts a push in the head's whole tree, and derives the push's edits against the current target.
- **Fix:** None. The second case needs the target's tip at the time of each push, which the ref history lacks.
- **Test:** `MergeRuleEnforcementTest.squashedPushDoesNotMakeAContributorToALaterReviewOfTheBranch` and
  `cleanRebaseOntoAnAmendedParentDoesNotMakeAContributor`, both expected to fail at first.
- **Rejected attempt:** A push counted only if its revert changed a file of the review's diff. That passed the first test, but a voter
  who had removed one of the review's files could then approve it (read).

**Fixed.** A revision [stores each push with its bases](../review-facts.md#contributors) and the earlier review that merged it. Both tests
pass.
