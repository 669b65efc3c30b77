# A fast clock made an approval outrank its voter's later veto

- **Found by:** An independent tester, which was a model.
- **Symptom:** A replica node whose clock was 60 s ahead forwarded an approval. The voter's later veto was refused, or dismissed after a cut,
  and the review merged.
- **Cause:** The vote kept its sender's time, but the project's logical clock did not advance to it.
- **Fix:** A record's logical time exceeds that of the vote in its command.
- **Test:** `QueuedVotesTest.replacesVoteThatANodeWithAFastClockForwarded`.
