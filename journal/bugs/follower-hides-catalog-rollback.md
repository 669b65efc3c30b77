# A fourth node hid a rollback of the catalog

**Found by** an independent tester, a model.

**Symptom.** The three members of the metadata shard returned with older disks while a fourth node kept running. An acknowledged account was gone, and its ID was issued again.

**Cause.** `DiskCheck` counted every node as a holder of the metadata shard. A node that only follows it cannot repair it.

**Fix.** Only the shard's holders confirm it. The follower's file in the witness no longer counts either: it has the entries of the election after a healthy restart, which no member had at its
start. With only the first change, each restart of the three members would have looked like a rollback. Files of nodes outside the topology still count, because they reveal emptied disks.

**Cost.** None.

**Test.** `WitnessTest.rollbackOfTheCatalogsVotersIsFoundBesideARunningFollower`, and `DiskCheckTest.entriesThatOthersWitnessedAfterTheStartProveNoRollback`.
