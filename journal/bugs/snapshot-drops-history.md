# A snapshot dropped recent history

**Found by** an independent tester, a model.

**Symptom.** After a restore through snapshots, a repeated request applied twice, an overwritten commit was missing, a blocked review
merged, and the audit log had a gap.

**Cause.** A snapshot had only the shared tables and the objects that refs reach.

**Fix.** It starts with the retained records that the receiver lacks, which are logged without being applied, and its pack covers the
commits that they name.

**Cost.** A snapshot is larger by up to `cluster.recordRetention` of records and overwritten commits. The effect on the duration of a
restore was not measured.

**Test.** `ProjectSnapshotsTest.bringsEachRetainedRecordOnceEvenIfItStartsAgain`.
