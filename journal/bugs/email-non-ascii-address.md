# A non-ASCII address sent mail to another person, or stopped all email

- **Found by:** An independent tester, which was a model.
- **Symptom:** Mail for `šlice@` went to `alice@`. Mail for `kovač@` was retried for ever, and blocked all other mail.
- **Cause:** The library sends the low byte of each character.
- **Fix:** A message for such an address is dropped and logged before it reaches the server. The address is still accepted when it is
  stored, because CODEOWNERS can use it.
- **Test:** `SmtpSenderTest.sendsNothingToAnAddressThatSmtpWouldAlter`.
