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

**Test.** `SeveralSurvivorsTest`.

## Nodes that a survivor does not know

**Symptom.** A node was down while another was added and took its shards. After the loss of the other two, it continued its outdated
copies alone. Its new lineage then had the newest log, so the command on the added node deleted the current copies.

**Fix.** A lineage records the last entry that it kept of the abandoned one. The planner refuses if a survivor has later entries, and
the operator chooses which node to give up. A member that only a shard's log names now needs a report too.

**No fix exists** for the first step. The outdated node's disk, configuration and arguments are the same as if no node had been added, and
then it must continue. The runbook therefore has the operator list all survivors in `nodes`.

**Cost.** None.

**Test.** `SeveralSurvivorsTest.keepsNewerCopyAfterOutdatedSurvivorContinuedAlone` and `RecoveryPlannerTest`, both seen to fail.
`requiresReportsOfNodesAddedWhileSurvivorWasStopped` is expected to fail.

**Fixed.** The operator lists the survivors, and one run of a [salvage](../salvage.md) selects the copies. See `SeveralSurvivorsTest`.
