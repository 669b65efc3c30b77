# Different emails shared one `Message-ID`

- **Found by:** An independent tester, which was a model.
- **Symptom:** The notices about one user's several queued votes on a review had one ID, so a mail program could drop some.
- **Cause:** The ID named only the review, the record and the user.
- **Fix:** It also has a hash of the reason.
- **Cost:** A message that is repeated across the upgrade has two IDs.
- **Test:** `EmailComposerTest`, which was written with the fix.
