# Partly open: push events lack content without saying so

- **Found by:** An independent tester, which was a model.
- **Symptom:** A long commit message was cut without `truncated`. A new branch that reached `main` during a cut has no commits in its
  event. A passing read error loses an event's commits.
- **Cause:** The mark was missing. `RefEvents` compares with the default branch at the time of rendering. A consumer skips an item that
  fails repeatedly.
- **Fix:** A shortened message is marked. The other two cases are open, and have no test.
- **Test:** `WebhookContentTest.marksShortenedCommitMessage`.
