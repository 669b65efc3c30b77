# A later token rotation deactivates a webhook (open)

**Found by** a tester (a model), on real processes.

**Symptom.** In a cut, a user creates a hook at the replica with one token, while an unrelated token of theirs is deleted at the primary. When the
first token is deleted, at any later time, the hook becomes inactive and drops every event.

**Likely cause.** `HookEditors.findRevokedEditor` tests that the edit's credential is revoked, and that any revocation of its user was concurrent with
the edit. Those can be two revocations.

**Fix.** No fix tried.

**Test.** `HookEditorsTest.hookStaysActiveIfItsTokenIsRotatedAfterTheCut` is expected to fail.
