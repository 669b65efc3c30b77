# Renewing an SSH key deleted the credentials that came from it

- **Found by:** An independent tester, which was a model.
- **Symptom:** After the documented renewal, the tokens and keys from the key's web sessions were gone.
- **Cause:** A renewal removed the key, with its cascade, and added a new one.
- **Fix:** A renewal updates the key and keeps its ID. It is refused if the key would lose a scope that it has passed on.
- **Test:** `CredentialIdentityTest.renewsKeyWithoutRevokingWhatItIssued`.
