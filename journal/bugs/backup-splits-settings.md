# A backup split a change of a project's settings

**Found by** an independent tester, a model.

**Symptom.** A project that got a new default branch during a backup had it unprotected after a restore without peers. One that was
archived was writable.

**Cause.** Those changes write the project's shard and then the catalog, and a backup copies the catalog last.

**Fix.** The plan has a hash of those settings for each shard. A shard whose hash has changed is copied again, and then the catalog.

**Cost.** The plan scans the catalog's projects every five seconds of a backup.

**Test.** `ChangeDuringBackupTest`.
