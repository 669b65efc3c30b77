# Protecting a review's source made a contributor's approval count

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** An administrator pushed code to a colleague's review, and then added a rule for its source branch. Their approval counted, and the code
  merged without another one.
- **Cause:** A source that required approvals exempted all its contributors, also for direct pushes and for updates from before the rule.
- **Fix:** A user is exempt only if each of their updates of that source merged a review which has a valid approval.
- **Rejected:** A mark in the ref's history, which earlier merges would lack.
- **Test:** `ApprovedChangeTest.protectedSourceExemptsOnlyItsApprovedMerges`, seen to fail.
- **Cost:** For such a vote, a scan of the source's history and of the reviews updated since the user's first merge. The exemption ends if the only
  approver of such a review loses write permission.
