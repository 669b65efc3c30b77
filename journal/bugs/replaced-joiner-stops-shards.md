# Replacing a node that had half joined stopped every shard

**Found by** an independent tester, a model.

**Symptom.** A site of one node got two more, of which one died. After the operator had replaced the healthy one, no project shard had a
majority. No write was lost.

**Cause.** A new target overwrote the move's earlier one. A node that Raft had already added was then in no list of the topology, so
it deleted its copies and left the site.

**Fix.** Earlier targets stay holders until the move ends. **Cost:** such a node leaves the site later.

**Test.** `ShardMoveTest.replacingANodeThatHasHalfJoinedKeepsTheMajority`.
