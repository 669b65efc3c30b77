# One rejected message blocked other users' email

- **Found by:** An independent tester, which was a model.
- **Symptom:** After a 554 to one message's `DATA` command, the node sent no further mail.
- **Cause:** The reply was classified as an outage of the server.
- **Fix:** It counts for that message only.
- **Test:** `SmtpSenderTest.attributesRefusalOfDataToTheMessage`.
