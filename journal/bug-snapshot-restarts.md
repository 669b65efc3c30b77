# Recoveries lost their progress at each election and cut (partly open)

**Found by** the developers, who are models.

**Symptom.** Restores under faults exceeded the history checker's 180 s. With a cut every 15 s, recoveries took 52 to 107 s or more.

Three causes were found by reading. How much each added to those runs is not known.

| Cause | Fix | Test |
|---|---|---|
| A snapshot's consistent view exists only on the sending node, and the first chunk of another view discarded the installed rows. | The receiver keeps them. The next sender skips the logged records, and sends only a hash for each range of rows that matches. The state machine checks the hash again, because another sender can write in between. | `ProjectSnapshotsTest.keepsItsProgressWhenAnotherSenderTakesOver`, `RestoreOfOldBackupTest.snapshotOmitsTheInstalledRowsAfterItsSenderRestarts` |
| After a cut, a stream started a second snapshot while the first still built its pack or waited for a slot. Each discarded the other's chunks. If both failed, one was never closed, and kept its database snapshot and one of the eight slots. | A stream waits for its running snapshot. | `ReplicatorTest.startsNoSecondSnapshotWhileOneOutlastsACut` |
| After each failure, a recovery exchanged the digests of all projects again. It never ended if that took longer than the time between two cuts. | It remembers the recovered projects, until either site takes another incarnation. | `RecoveryTargetTest.finishesAlthoughOnlyOnePageOfProjectsFitsBetweenCuts` |

**Cost.** A sender that takes over reads the rows twice, and spends a round trip for each 8 MiB of them.

**Open.** The Git objects are one pack, which each sender builds from its own files. Its transfer resumes only if the bytes are equal,
so a leader must last for one transfer of the pack. Splitting the pack by history would store a whole version of each changed file
in every part, and would not divide a large commit. It was not tried, and there is no test.
