# Renewing an expired SSH key revived its sessions, with more scopes

**Found by** an independent tester, a model, in the unreleased fix that keeps a renewed key's ID.

**Symptom.** A session had ended with its key's expiry. After the key was added again with a `site_admin` token, the old cookie worked
and created a `site_admin` token.

**Cause.** A session stored only the key's ID, and took its scopes and expiry from the current key.

**Fix.** A session keeps the scopes and the expiry that the key had when it was opened.

**Cost.** A session ends at that expiry even if the key is renewed before.

**Tests.** `CredentialIdentityTest`: `keepsSessionEndedWhenItsExpiredKeyIsRenewed` and `givesASessionNoScopeThatOnlyTheRenewalOfItsKeyHas`.
