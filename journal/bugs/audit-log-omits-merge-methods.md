# The audit log omitted merge methods and a key's write access

- **Found by:** A tester, which was a model.
- **Symptom:** `project.set` did not show a change of the merge methods or the blob limit, nor `ssh_key.set` whether a key can push.
- **Cause:** `AuditEvents` did not render the fields. The records have them.
- **Fix:** The events list them, also in earlier entries.
- **Test:** `AuditLogTest.listsMergeMethodsOfAProject` and `DeployKeyTest.keyPushesDuringCutAndItsPushAfterRemovalIsFlagged`.
- **Cost:** None.
