# A change of settings waited 20 s for a paused node

**Found by** a tester (a model), on real processes.

**Symptom.** At a site of five nodes, the leader of a project's shard was paused. A change of the default branch at a node that did not hold the
project answered 504 after 20 s.

**Cause.** `SiteTransport.dispatch` waited for the first holder, without a health check or a second attempt.

**Fix.** It probes a holder before it sends the request, and skips one that is silent for a second. A second attempt would not do, because the paused node could apply the first one later.

**Cost.** One round trip inside the site for a request that is not proxied. A node that pauses after its probe still causes the wait.

**Test.** `StaleCatalogTest.pausedNodeNeitherServesTheFormerDefaultBranchNorReceivesItsChange`.
