# A primary that was restored from before `site add` ignored its replica

**Found by** an independent tester, a model.

**Symptom.** It served the refs of its backup, and `legate site recover` then split the two sites.

**Cause.** Peers and their addresses came only from the backup.

**Fix.** A replica's heartbeat states its membership, with the addresses that `site add` now stores in the catalog. A recovering primary
adds such a replica to the peers that it waits for. `site add` does the same for one that is unreachable, which the primary cannot know of
by itself.

**Cost.** A restored site without peers is ready after twice `federation.linkTimeout`.

**Test.** `AddedSiteTest.primaryRecoversFromAReplicaThatItsBackupLacks`.
