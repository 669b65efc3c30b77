# A full witness hid the seal

**Found by** an independent tester, a model.

**Symptom.** With no space in the witness, a replaced node and the restored one both acknowledged pushes to one branch.

**Cause.** One query wrote the node's positions and then read the seal, so a failed write skipped the read.

**Fix.** The seal is read first, by itself. It is read by listing the directory, because `Files.exists` takes an I/O error for absence, and NFS caches a failed lookup. No test uses NFS.

**Cost.** One more directory listing for each poll.

**Test.** `WitnessTest.nodeThatCannotWriteTheWitnessStillReadsItsSeal`.
