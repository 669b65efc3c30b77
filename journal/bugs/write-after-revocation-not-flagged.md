# Writes after a revocation were not flagged

- **Found by:** An independent tester, which was a model.
- **Symptom:** A push lost the flag `grant_reduced` once its author left the team. A webhook that a suspended user created in a cut had
  no flag.
- **Cause:** The check used the user's current teams, and skipped the catalog's log, which holds the sites' settings.
- **Fix:** A revocation of format version 5 names the team that was left, or the project's former owner, so the check uses the
  memberships of the time of the write. Settings are checked like other writes. Teams that were left before the upgrade are not known.
- **Test:** `AuditThroughCutTest`: `keepsFlagAfterItsAuthorLeavesTheTeam` and `flagsWebhookOfSuspendedUser`.
