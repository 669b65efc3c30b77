# One node's fast clock dropped webhook events, emails and audit flags

- **Found by:** An independent tester, which was a model.
- **Symptom:** While a shard's leader was 15 days ahead, it gave up a new webhook event and skipped an email. A write in a cut was not
  flagged after a revocation through a node that was 10 minutes ahead.
- **Cause:** Ages came from the leader's clock alone. A flag compares the clocks of two sites.
- **Fix:** Ages use the time that most connected nodes have reached. A node stamps its writes at most 5 s after the time of most nodes,
  so one fast clock hides flags for no longer than that.
- **Left open then:** That needs a majority of correct clocks at the primary. Causal positions cannot replace them: a write just before the revocation
  and one just after it have the same dependencies and catalog version, because nothing crosses the cut. Flagging all concurrent writes
  would flag every write that the user made earlier in the cut.
- **Test:** `DeliveryQueueTest.keepsDeliveryThatOnlyAFastClockFindsOld`. Only the tester's script covers emails.
  `MajorityClockTest` covers the stamps.
- **Fixed:** All concurrent writes are now [flagged](../events-by-version-vectors.md#revocations). The tests are `RevokedWritesTest` and
  `AuditThroughCutTest.everySiteFlagsExactlyTheWritesThatThePrimaryLacked`.
