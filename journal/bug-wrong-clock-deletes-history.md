# One node's wrong clock deleted history on all nodes

**Found by:** an independent tester, a model.

**Symptom:** The clock of a shard's leader was a year ahead during one trim. The audit log and the force-pushed commits were
gone.

**Cause:** The cutoffs came from the leader's clock alone.

**Fix:** Pings carry the wall clock. Trims, the expiry of requests and the erasure of deleted projects use the latest time
that most connected nodes have reached. A node stamps its writes at most a minute before that time, so that a slow clock
cannot make them expire early.

**Not covered:** a site of one node. It has no second clock, and after a restart it cannot tell a wrong time from a long stop.

**Cost:** None.

**Test:** `HealthMonitorTest` and `MajorityClockTest`, which cover the times but not their callers.
