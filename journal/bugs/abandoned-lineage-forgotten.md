# Removed nodes served again after the survivor got a new disk

**Found by** an independent tester, a model.

**Symptom.** After a forced recovery, both lost nodes were replaced, and later the survivor's disk. The lost nodes then started with their
old disks, and acknowledged a push that the site never received.

**Cause.** Only the survivor's disk named the abandoned lineage. A second forced recovery also overwrote that name.

**Fix.** Every member stores the abandoned lineages from the statuses of its own lineage, which it reads before it takes part. A forced
recovery keeps those of its predecessors.

**Cost.** One small write for each new member of such a lineage.

**Test.** `ForcedRecoveryTest.everyMemberRecordsTheAbandonedLineage`.
