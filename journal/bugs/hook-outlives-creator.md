# A removed user's webhook keeps receiving events

- **Found by:** An independent tester, which was a model.
- **Symptom:** A user who had been removed at the primary created a hook at the replica during a cut. The audit log flagged it, and it
  kept receiving events after the cut.
- **Cause:** A hook belongs to its project and records no creator. A write that missed a revocation is kept and flagged, as documented.
- **Fix:** None; the source was read, and the case was not run again. A hook from just before the removal receives the same events, and both can
  call only the hosts in `catalog.webhookAllowList`. Deactivating flagged hooks would not close that path, and would stop the CI of a
  user who kept access, because a flag is no proof. [The manual](../../docs/webhooks.md#creating-a-hook) now says that hooks outlive access.
- **Test:** `AuditThroughCutTest.flagsWebhookOfSuspendedUser` covers the flag.

**Fixed.** A hook records its editors, and [is deactivated](../revocations.md#hooks-of-revoked-users) if one of them lost access concurrently with the
edit. Test: `AuditThroughCutTest.deactivatesOnlyTheHookThatARemovedUserCreatedDuringTheCut`.
