# A retired replica stopped the restored primary

**Found by** an independent tester, a model.

**Symptom.** A recovering primary retired its replica. When that returned, the primary marked projects as rolled back, and rescued nothing.

**Cause.** The replica's version vector had records of the primary that the retirement had given up.

**Fix.** A delivery of a retired site is checked, awaited and answered only in that site's own stream.

**Cost.** A comment on a review that the primary has lost is not rescued. A project that the earlier release stopped this way needs `legate
site recover`.

**Test.** `RestoreOfOldBackupTest.replicaThatARecoveringPrimaryRetiredIsRescued`.
