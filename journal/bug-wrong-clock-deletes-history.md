# One node's wrong clock deleted history on all nodes

**Found by:** an independent tester, a model.

**Symptom:** The clock of a shard's leader was a year ahead during one trim. The audit log and the force-pushed commits were
gone.

**Cause:** The cutoffs came from the leader's clock alone.

**Fix:** Pings carry the wall clock. Trims, the expiry of requests and the erasure of deleted projects use the latest time
that most connected nodes have reached. Not covered: a site with one running node, and records that a slow clock has stamped
too early.

**Cost:** None.

**Test:** `HealthMonitorTest`, which covers the time but not its callers.
