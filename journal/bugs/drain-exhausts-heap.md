# Draining large records exhausted the sender's heap

- **Found by:** An independent tester, which was a model.
- **Symptom:** After a cut in which six projects each wrote two records of 30 MB, the sender exited with `OutOfMemoryError`, and again
  after two restarts.
- **Cause:** Every stream kept its batches in memory, and nothing bounded their sum.
- **Fix:** The batches of 256 KiB or more for one peer share a budget of 16 MiB, which one batch may exceed. Streams wait for it in order.
- **Test:** `ReplicatorTest.boundsTheRecordsThatAllStreamsRetain`.
- **Cost:** Such a batch, and the records that depend on it, can wait for other projects' batches of its class.
- **Regression:** With one budget, a new tester's record of 17 MB delayed other projects' pushes by 25 s. Records above 2 MiB now have a
  second budget, and new records overtake a batch that waits: `largeRecordDelaysNoOrdinaryBatchOfAnotherProject`.
