# A shard kept one copy after a forced recovery

**Found by** a model, in two runs with five nodes.

**Symptom.** Three survivors ran for longer than `cluster.rebuildDelay`. Shards that had continued from one copy got no other until the
operator removed the lost nodes.

**Cause.** The planner rebuilds only a shard with a majority, and counted the topology's members. A forced recovery changes only Raft's.

**Fix.** `TopologyController` asks the connected holders of such a shard. If one leads it with a quorum of nodes that are not lost, the
planner rebuilds it.

**Cost.** One status call for each such holder and round, while most of a shard's members are lost.

**Test.** `SeveralSurvivorsTest.rebuildsOnlyCopyBeforeLostNodesAreRemoved`, seen to fail.
