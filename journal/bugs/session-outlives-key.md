# Renewing a key let its earlier sessions extend themselves

- **Found by:** An independent tester, which was a model.
- **Symptom:** After the renewal of a key that had 20 s left, an earlier session of that key created a token for 30 days.
- **Cause:** The token was limited by the key's current expiry.
- **Fix:** A session keeps the expiry that its key had, and passes it on to links, tokens and keys.
- **Test:** `CredentialIdentityTest.limitsTokenOfASessionByTheExpiryThatItsKeyHad`.
