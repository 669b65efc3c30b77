# Archiving a project blocked its accepted purge

- **Found by:** An independent tester, which was a model.
- **Symptom:** During a cut, the primary accepted a purge and then the project's archiving. The secret was in a revision of the replica's review.
  After the cut the purge stayed `pending`, and both sites served the secret until the project was unarchived.
- **Cause:** The review's owner replaces the revision with a review command, and a closed project refused all of them.
- **Fix:** A closed project accepts that one command, from format 5 on. Only the purge worker sends it.
- **Cost:** A review of an archived project can change, and be closed, after the archiving. A new purge still needs an open project.
- **Test:** `SecretPurgeTest.purgeCompletesInAProjectThatWasArchivedInTheSameCut`.
