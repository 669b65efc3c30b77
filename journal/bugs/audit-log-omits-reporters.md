# The audit log omitted a rule's status reporters

- **Found by:** An independent tester, which was a model, in the source.
- **Symptom:** `protection.update` did not show who may report a required status, so a change of that was invisible.
- **Cause:** `AuditEvents` did not render the field. The records have it.
- **Fix:** Each rule lists `status_reporters`, also in earlier entries.
- **Test:** `AuditLogTest.listsStatusReportersOfARule`.
- **Cost:** None.
