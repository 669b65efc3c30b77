# A damaged undelivered file stalled its stream

- **Found by** an independent tester, a model.
- **Symptom:** the leader sent a damaged file again and again, although two nodes had intact copies.
- **Cause:** a chunk cannot be verified by itself, and the sender only retried after the hash error of the receiver.
- **Fix:** the receiver refuses such a file as invalid. That refusal, or a file that is missing or short, starts a repair at the
  sender.
- **Cost:** none.
- **Test:** `MissingContentTest.senderStartsARepairOfADamagedUndeliveredFile`.
