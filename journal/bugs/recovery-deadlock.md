# A restored primary never finished its recovery

**Found by** an independent tester, a model.

**Symptom.** It answered 503 without end although the link was up, and nothing named the project.

**Cause.** A site accepts only a snapshot that has all of its records, but a recovering primary sent none. Also, an outbox counted only
logged records, so a replica that had got the missing ones in a snapshot had nothing pending.

**Fix.** A recovering primary sends, as it always did in the simulator. An outbox counts by version vectors. `legate site status` names what
a recovery waits for.

**Cost.** None measured.

**Test.** `RestoreOfOldBackupTest.primaryWithUndeliveredRecordsRecoversFromASnapshot` and
`ProjectSnapshotsTest.restoredPeerIsOwedRecordsThatArrivedInASnapshot`.
