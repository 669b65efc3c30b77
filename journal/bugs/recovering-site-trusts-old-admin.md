# A recovering site gave a backup to a revoked administrator

- **Found by:** An independent tester, which was a model.
- **Symptom:** A replica was restored in a cut from a backup that predated an administrator's suspension. With the revoked token,
  `legate backup create` and the audit log worked.
- **Cause:** Every route for site administrators was exempt from the check for a recovery.
- **Fix:** Only the status, the node commands, `site recover` and `site retire` remain available. A token of the backup can still use
  those, because the site cannot tell it from a valid one until a peer answers.
- **Cost:** No backup of a recovering site can be taken.
- **Test:** `RestoredAccessTest.disclosesNoDataToAdministratorsWhileRecovering`.
