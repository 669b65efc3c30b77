# A leader that accepted no connections kept its shards

**Found by:** an independent tester, a model.

**Symptom:** A firewall blocked connections to one node, but not from it. Its shards took no request at the other nodes,
which failed `/readyz` if it led the metadata shard.

**Cause:** Heartbeats use the connections of the leader, and proposals and reads those of the followers.

**Fix:** A node withdraws, and so hands over its shards, once its peers have reported for two seconds that they reach each
other but not this node.

**Cost:** None.

**Test:** `WithdrawalPolicyTest.withdrawsWhenNoPeerCanConnectToIt`.
