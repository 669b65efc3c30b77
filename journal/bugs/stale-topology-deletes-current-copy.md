# After a forced recovery, a node deleted the only current copy of a shard

**Found by** an independent tester, a model.

**Symptom.** Of five nodes, one had been down for long and two were lost. `force-recovery` ran on each survivor, and the outdated one
continued the metadata shard with its old topology. Another survivor followed that, and deleted a shard that it had received later.

**Cause.** The topology alone decided that a copy was no longer needed.

**Fix.** A node keeps a copy until a leader of that copy's lineage confirms that the node is no member.

**Cost.** A copy of an abandoned lineage stays until its node gets an empty data directory. Two survivors could still each continue the
metadata shard, until they [compared their copies](survivors-plan-alone.md).

**Test.** `ShardMoveTest.keepsItsCopyUntilTheLeaderConfirmsWhatTheTopologySays`.
