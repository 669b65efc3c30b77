# A dismissed approval read as approved again

- **Found by:** An independent tester, which was a model.
- **Symptom:** After its user's next vote, the API showed a dismissed vote as `APPROVED`. Merge rules were not affected.
- **Cause:** The state came only from the user's current vote.
- **Fix:** A replaced vote is dismissed if it is its user's last before a dismissal event. Webhooks use the same rule.
  A second tester, a model, showed that a dismissal also marked the votes before it, which is fixed too.
- **Cost:** Showing a replaced vote reads the review's events. A queued vote that was cast before a dismissal, and arrived after it, is taken for the
  dismissed one once it is replaced (read).
- **Test:** `ReviewStateMachineTest.voteStaysDismissedAfterItsUserVotesAgain`, seen to fail.
