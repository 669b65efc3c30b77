# Reopening a review revived its old attention set

- **Found by:** An independent tester, which was a model.
- **Symptom:** Users who had been mentioned before the closing were back, with their old reasons.
- **Cause:** A closing only hides earlier entries by its stamp, which reopening clears.
- **Fix:** Reopening removes the hidden entries under the stamp of the closing. A first version used its own stamp, and a second tester, a
  model, showed that it erased a later mention from another site.
- **Cost:** None. An entry from before the closing that arrives from another site after the reopening still counts.
- **Test:** `ReviewStateMachineTest.reopeningAddsOnlyReviewersToTheAttentionSet`, seen to fail.
