# A forced recovery succeeded without naming the lost shards

**Found by** an independent tester, a model.

**Symptom.** Three of five nodes were lost. `force-recovery` exited with 0 on both survivors, and the site then stayed read-only because
a shard was unavailable.

**Cause.** Each survivor planned only the shards of which it had a copy.

**Fix.** The plan includes each shard that no report has, unless it was still being created. The command names it, recovers the other
shards and exits with 1. So it does for a shard whose only copy is on a node that the shard has left.

**Cost.** A survivor whose topology has a shard on lost nodes only needs all reports, because that topology may be outdated.

**Test.** `RecoveryPlannerTest`, seen to fail.
