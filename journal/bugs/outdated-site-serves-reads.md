# Replaced and rolled-back nodes without peers served reads

**Found by** an independent tester, a model.

**Symptom.** After a site was restored elsewhere and promoted, its old node was ready, and served old refs to a revoked token.

**Cause.** `LocalSite.isReadable` accepted any outdated disks at a primary without peers. That was meant for a restore.

**Fix.** Only restored disks serve reads, which an operator has chosen, for example to rehearse. They note the witness's last admission when they first run, and stop at a later one. The restore
command cannot note it, because its nodes must compute the same state independently.

**Cost.** A rolled-back site without peers serves no reads until its promotion.

**Test.** `OutdatedSiteTest`, and `WitnessTest.restoredDisksAreReplacedOnlyByAnAdmissionAfterTheirRestore`.
