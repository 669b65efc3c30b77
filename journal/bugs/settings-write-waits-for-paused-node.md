# A change of settings waits 20 s for a paused node (open)

**Found by** a tester (a model), on real processes.

**Symptom.** At a site of five nodes, the leader of a project's shard is paused. A change of the default branch at a node that does not hold the
project answers 504 after 20 s.

**Likely cause.** `SiteTransport.dispatch` waits for the first holder, without a health check or a second attempt.

**Fix.** No fix tried.

**Test.** None. It needs five nodes and a pause.
