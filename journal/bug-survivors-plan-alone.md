# Survivors of a forced recovery planned from different memberships

**Found by** an independent tester, a model, in three runs with five nodes.

**Symptoms.**

- A node was down until its shards were rebuilt, and two others were lost. Two survivors each continued "the last copy" of a shard.
  Both led it, and pushes that one acknowledged were missing at the other.
- Such an outdated survivor abandoned a lineage that still had two current disks, and those stopped for good.
- The target of an unfinished rebuild kept its copy of the abandoned lineage. It never reached the new leader, and the site answered 503.

**Cause.** Each survivor planned from its own applied membership, which may be outdated. It also ignored the old members of a joint
membership, and the copies of nodes that were not members yet.

**Fix.** A shard without a majority needs a report from every node that is not lost. `RecoveryPlanner` computes the same plan from them on
each survivor. The membership is that of the newest log. Without a quorum of it, the copy that can apply the most entries continues, and
the other copies are deleted. Memberships alone cannot decide this, because an outdated node sees exactly what a last member sees.

**Cost.** With several survivors, the operator copies files between them and runs the command twice.

**Limits.** A survivor needs no report from a node that neither its topology nor its configuration lists. A report that is less than an
hour old is trusted, even if its node has run since, unless [the reading node has too](bug-stale-survivor-reports.md).

**Test.** `SeveralSurvivorsTest`.
