# An organization's hook received another owner's pushes

- **Found by:** An independent tester, which was a model.
- **Symptom:** A project was transferred away, got a push, and was transferred back. The organization's hook received that push.
- **Cause:** The hook continued from its old position.
- **Fix:** After each transfer, it skips to the first record that followed the transfer.
- **Test:** `WebhookContentTest.sendsOrganizationNoPushFromWhileAnotherOwnedTheProject`.
