# A failure of merge when ready sent no email

- **Found by:** An independent tester, which was a model.
- **Symptom:** CI failed a queue entry. Its requester entered the attention set, but got no message.
- **Cause:** The worker cancels a request as its requester, and email skips a record's actor.
- **Fix:** A record that ends a request to merge when ready also notifies its actor.
- **Cost:** None.
- **Test:** `DeferredEmailTest.requesterIsToldThatMergeWhenReadyFailed`, seen to fail.
