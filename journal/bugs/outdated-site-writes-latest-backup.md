# A rolled-back site wrote the latest backup

**Found by** an independent tester, a model.

**Symptom.** The daily backup of a detached site without peers succeeded. A restore then selected it, and lacked pushes that the earlier backup had. `--keep 1` deleted that one.

**Cause.** A backup required only a readable site.

**Fix.** Each plan of a backup and each download of a shard's state calls `LocalSite.requireComplete`, which refuses unless the disks are current.

**Cost.** A restored site cannot be backed up before its promotion.

**Test.** `OutdatedSiteTest.siteWithoutPeersServesReadsOnlyAfterARestoreAndWritesNoBackup`.
