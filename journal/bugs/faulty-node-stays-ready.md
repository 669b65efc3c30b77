# A faulty node passed `/readyz`

**Found by** independent testers, which were models.

## While two of three nodes were being replaced

**Symptom.** The third node stayed ready with a failed disk.

**Cause.** A node withdraws only while more than half of the site's nodes are ready. The two leaving nodes counted towards the site's size
but are never ready, so even both new nodes were too few.

**Fix.** Leaving nodes that answer do not count. Until both new nodes are ready, the faulty one still stays, and proxies its requests.

**Cost.** None.

**Test.** `WithdrawalPolicyTest.withdrawsWhileBothOtherNodesAreBeingReplaced`, written with the fix.

## For five seconds after its isolation (shortened)

**Symptom.** With one of three nodes isolated from its peers for 15 s, 10 of 87 local writes failed after 8 to 15 s.

**Cause.** All ten went through the load balancer, and began no later than 4.4 s after the fault. The isolated node passes `/readyz` until its
catalog is older than `cluster.maxCatalogStaleness`. No write that was sent directly to a healthy node failed for lack of a majority.

**Fix.** A node that reaches no peer fails `/readyz` once its catalog's refresh is a second overdue, which is within 1.5 s. Writes that reach it
before then still fail. No timeout closes that window, because a node cannot tell isolation from a delay.

**Cost.** A stall of the whole site's network for 1.5 s, formerly 5 s, marks all nodes as down until it ends.

**Test.** `UnreachableNodeTest.nodeThatReachesNoPeerIsNotReadyWhileItsCatalogIsValid`, seen to fail.

**Fixed** where the fault can be known. A node that reaches no peer, and to which most members of the metadata shard refuse connections, fails `/readyz` after
three unanswered pings. `nodeIsNotReadyOnceItsPeersRefuseConnections` replaces the expected failure, which demanded that without any delay. The 1.5 s for a silent
network stay as a limit: at 0.4 s, every short stall of a switch would take all nodes out of the load balancer.
