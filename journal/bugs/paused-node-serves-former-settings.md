# A node that was paused served a project's former settings

**Found by** a tester (a model), on real processes.

**Symptom.** One node was paused while another acknowledged a new default branch. Just after it resumed, Git's `HEAD` and the list of commits there could
still name the former branch.

**Cause.** A catalog write waited 500 ms for each node, and was then acknowledged anyway. Most routes take the settings from the node's own copy.

**Fix.** Every change of a project waits until a silent node's copy has expired, as a rename did. A shorter expiry for readers would instead stall every push during an
election of the metadata shard.

**Cost.** While a node is down, such a change takes `cluster.maxCatalogStaleness`, 5 s. So does a push that selects the default branch.

**Test.** `StaleCatalogTest.pausedNodeNeitherServesTheFormerDefaultBranchNorReceivesItsChange`.
