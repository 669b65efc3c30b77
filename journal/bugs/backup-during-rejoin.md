# A backup during a rejoin omitted projects

**Found by** an independent tester, a model.

**Symptom.** A rejoining site wrote a backup without the projects that had yet to arrive, and `--keep` deleted the complete one.

**Cause.** The site serves users once it has the catalog, and a backup required no more.

**Fix.** `LocalSite.requireComplete` refuses a backup during a rejoin, and during the promotion of outdated disks. A backup plans again after its copy, so one that a rejoin interrupts fails too.

**Cost.** Scheduled backups fail until the rejoin ends.

**Test.** `RejoinRelayTest.backupIsRefusedWhileAProjectHasNotArrived`.
