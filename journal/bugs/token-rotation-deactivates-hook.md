# A later token rotation deactivates a webhook

**Found by** a tester (a model), on real processes.

**Symptom.** In a cut, a user creates a hook at the replica with one token, while an unrelated token of theirs is deleted at the primary. When the
first token is deleted, at any later time, the hook becomes inactive and drops every event.

**Cause.** `HookEditors.findRevokedEditor` tests that the edit's credential is revoked, and that any revocation of its user was concurrent with
the edit. Those can be two revocations.

**Fix.** `Authorizations.listPossibleCauses` keeps only the revocations that can explain what the editor lacks: that of the credential
itself, and those of roles if a role is missing.

**Limits.** No revocation names a provisional credential, or one that was deleted before format 7, so any concurrent one counts for those. Two losses of roles
are not told apart either. Both err towards deactivating the hook.

**Test.** `HookEditorsTest`, seen to fail for a later rotation and a later suspension.
