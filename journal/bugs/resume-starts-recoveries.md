# Resuming projects with two histories used up a replica's incarnations

**Found by** an independent tester, a model.

**Symptom.** Within 5 s of each `legate site resume --use-primary-history`, the replica started a recovery by itself. After 20 projects it was
read-only for good.

**Cause.** A frozen copy is marked as rolled back, and only its fault's text says that this is no evidence of a rollback. The next handshake
found the primary's divergence and replaced that text.

**Fix.** No other fault replaces that of a frozen copy.

**Cost.** None.

**Test.** `FrozenHistoryTest`, seen to fail first.

## With two replicas

**Symptom.** The primary recovered again for each project. Revisions that were rescued read as pending at their replica.

**Cause.** Once any replica had stopped a project, every change of another replica's position counted as evidence of a new rollback, even
the position of a copy that was erased or replaced. So did evidence that the first handshake had not reached. A rescued row kept the
sequence number of a discarded record.

**Fix.** A peer's digest is evidence only if it has a record that this site lacks. A recovery stores the evidence of all peers in
`KnownRollbacks`. A project that the primary's catalog lacks is no evidence, because the catalog is. A frozen copy stops no project at
the primary. The primary rewinds a replica's stream when it resumes the project. Rescued rows name the record of the rescue.

Ignoring all frozen and recovering peers was rejected: a replica can freeze its copy before the primary has noticed its rollback.

**Cost.** One more local write in a recovery for each page of stopped projects.

**Test.** `TwoReplicaRollbackTest`, seen to fail first on both symptoms.
