# A shard that replaced two members depended on the third

**Found by:** an independent tester, a model.

**Symptom:** When the third member failed, every node answered 503 and the move stopped, although the shard had a leader.

**Cause:** Only members that stay served during a move, and a leaving leader changed nothing before it had handed over to
one.

**Fix:** Any current copy serves while no staying member is connected, and a leader without a successor continues the move.

**Cost:** None.

**Test:** `ShardMoveTest.shardServesAndMovesWithoutItsOnlyStayingMember`.
