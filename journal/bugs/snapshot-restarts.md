# Recoveries lost their progress at each election and cut (partly open)

**Found by** the developers, who are models.

**Symptom.** Restores under faults exceeded the history checker's 180 s. With a cut every 15 s, recoveries took 52 to 107 s or more.

Four causes were found by reading. How much each added to those runs is not known.

| Cause | Fix | Test |
|---|---|---|
| A snapshot's consistent view exists only on the sending node, and the first chunk of another view discarded the installed rows. | The receiver keeps them. The next sender skips the logged records, and sends only a hash for each range of rows that matches. The state machine checks the hash again, because another sender can write in between. | `ProjectSnapshotsTest.keepsItsProgressWhenAnotherSenderTakesOver`, `RestoreOfOldBackupTest.snapshotOmitsTheInstalledRowsAfterItsSenderRestarts` |
| After a cut, a stream started a second snapshot while the first still built its pack or waited for a slot. Each discarded the other's chunks. If both failed, one was never closed, and kept its database snapshot and one of the eight slots. | A stream waits for its running snapshot. | `ReplicatorTest.startsNoSecondSnapshotWhileOneOutlastsACut` |
| After each failure, a recovery exchanged the digests of all projects again. It never ended if that took longer than the time between two cuts. | It remembers the recovered projects, until either site takes another incarnation. | `RecoveryTargetTest.finishesAlthoughOnlyOnePageOfProjectsFitsBetweenCuts` |
| The Git objects were one pack, which each sender builds from its own files. Its transfer resumed only if the bytes were equal. | A blob refers to nothing, so the store stays closed if blobs arrive first. They travel in packs of 4 MiB, or of 1/64 of the project if that is more. The receiver commits each, and the sender first asks which blobs it lacks. That also omits those of the restored backup. | `RestoreOfOldBackupTest.snapshotOmitsTheInstalledBlobsAfterItsSenderRestarts` |

A fifth was found in thread dumps, during a rejoin that had installed no snapshot for two minutes. A request carries up to 16 chunks, which the receiver commits one by one. On a busy machine
that can take longer than the link stays up. The receiver went on after the cut, but the repeat committed every chunk again, without effect, and so was cut too: eight handlers were at work for
three or four projects. A repeat of the first request also started the snapshot again. The receiver now skips installed chunks under a lock for the project, and
the first request ends at 128 KiB. `SnapshotBatchTest` covers the second change; the first has no directed test.

**Cost.** A sender that takes over reads the rows twice, and spends a round trip for each 8 MiB of them.
Each pack of blobs costs three round
trips and 22 bytes for each blob in each direction, and can repeat a whole version of a file. A peer of format 4 gets all blobs.

**Open.** The commits and trees are still one pack, so a leader must last for one transfer of it. Splitting it by history was not tried,
and there is no test.
