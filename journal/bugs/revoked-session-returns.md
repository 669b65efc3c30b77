# A revoked session or a used sign-in link became valid again

- **Found by:** An independent tester, which was a model.
- **Symptom:** A session from `ssh login` returned, with more scopes, when its deleted key was added again. A restore revived signed-out
  sessions and used links.
- **Cause:** A session named its key by fingerprint. Sessions and links are site-local rows, which a restore copies back.
- **Fix:** A resolved credential carries its ID, which sessions and LFS tickets store. A session also stores the site's restore epoch,
  and ends when that grows.
- **Cost:** The upgrade ends the sessions that came from SSH keys, and all sessions of a site that was once restored.
- **Test:** `CredentialIdentityTest.keepsSessionRevokedWhenItsKeyIsAddedAgain` and
  `RestoredAccessTest.endsSessionsAndSignInLinksOfTheBackup`.
