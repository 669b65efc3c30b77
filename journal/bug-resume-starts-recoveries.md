# Resuming projects with two histories used up a replica's incarnations

**Found by** an independent tester, a model.

**Symptom.** Within 5 s of each `legate site resume --use-primary-history`, the replica started a recovery by itself. After 20 projects it was
read-only for good.

**Cause.** A frozen copy is marked as rolled back, and only its fault's text says that this is no evidence of a rollback. The next handshake
found the primary's divergence and replaced that text.

**Fix.** No other fault replaces that of a frozen copy.

**Not fixed.** With a second replica, the tester also saw the primary recover again for each project. That was not examined.

**Cost.** None.

**Test.** `FrozenHistoryTest`, seen to fail first.
