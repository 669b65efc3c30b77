# A wrong clock deleted history

**Found by:** an independent tester, a model.

**Symptom:** The clock of a shard's leader was a year ahead during one trim. The audit log and the force-pushed commits were
gone.

**Cause:** The cutoffs came from the leader's clock alone.

**First fix:** Pings carry the wall clock. Trims, the expiry of requests and the erasure of deleted projects use the latest time
that most connected nodes have reached. A node stamps its writes at most a minute before that time, so that a slow clock
cannot make them expire early. That left a site of one node, and a site whose clocks all follow one wrong time server.

**Second fix:** `RetentionClock` stores the node's total monotonic running time, and the offsets of the site's time from it. A retention
uses the lowest offset within that much running time. So neither a jump forward nor the correction of a slow clock adds age.
The age of a webhook delivery uses it too. That of an email does not: a new tester, a model, showed that a site of one node then
announced events of any age. No test covers that. A node deletes nothing before it has run for the retention,
because with an empty disk, or after a restore or an upgrade, it has no earlier offsets. Sites of several nodes were exempt at first, until another tester,
a model, emptied one disk after all clocks had jumped, and that node deleted fresh history. The list of flagged writes uses this time too.

**Rejected:** A bound on the rate at which the time catches up, and a waiting period after a jump. Both still delete early if the
clock stays wrong.

**Third fix:** A record carries the time of the site that wrote it. If that whole site's clock was behind by more than the retention,
another site trimmed the record at once. A log entry now stores its time of arrival, and its retention starts at the later of the two times.
Entries that earlier builds received have no such time.

**Open:** After a restore, a hook from after the backup restarts by its activation time, so a wrong clock can skip events or add earlier ones
(read, without a test). A fix was drafted but not run or merged: a project's hook stores the version vector of its activation.

**Cost:** A new or restored site keeps the records that it receives for a whole retention. A node's downtime delays deletions by as long. After a clock was set far back, they can pause for one retention. So they do in
the shards that a new, restored or upgraded node leads. Each node writes one small file a minute.

**Test:** `RetentionTest`, which failed before the second fix, `RecordStreamTest.retainsRecordOfASlowClockFromItsArrival`, which failed
before the third, `RetentionClockTest`, `HealthMonitorTest` and `MajorityClockTest`.
