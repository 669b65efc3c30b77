# Partly open: one node's fast clock dropped webhook events, emails and audit flags

- **Found by:** An independent tester, which was a model.
- **Symptom:** While a shard's leader was 15 days ahead, it gave up a new webhook event and skipped an email. A write in a cut was not
  flagged after a revocation through a node that was 10 minutes ahead.
- **Cause:** Ages came from the leader's clock alone. A flag compares the clocks of two sites.
- **Fix:** Ages use the time that most connected nodes have reached.
- **Open:** Only clocks can order a write and a revocation on the two sides of a cut. Flagging without them would flag every write that
  the user made earlier in the cut.
- **Test:** `DeliveryQueueTest.keepsDeliveryThatOnlyAFastClockFindsOld`. Only the tester's script covers emails.
  `RevokedWritesTest.flagsWriteAfterSuspensionThatAFastClockStamped` is expected to fail.
