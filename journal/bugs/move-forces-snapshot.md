# A shard had no majority when a node stopped during another's snapshot

**Found by** the history checker, in a one-hour run on `e0b37580` at a load average above 200. A model read its logs.

**Symptom.** While one node of three was stopped, four writes failed after 10 s with "shard 4 of site frankfurt has no working majority".

| Time | Node | Log |
|---|---|---|
| 08:01:57.1 | frankfurt-6 | "Node frankfurt-6 is stopping" |
| 08:02:00.5 | frankfurt-7 | "Shard 4: cannot replicate to frankfurt-5", which answers again 0.8 s later |
| 08:02:01.4 | frankfurt-5 | "Shard 4 needs a snapshot: The leader has purged the next entry" |
| 08:02:02.6 | frankfurt-7 | "Moved 1 projects from shard 1 to shard 4" |
| 08:02:10.8 | frankfurt-7 | "Shard 4: cannot replicate to frankfurt-6", then "no longer the leader" |
| 08:02:19.4 | frankfurt-5 | "Shard 4: copied a snapshot" |

**Cause.** A move writes a project's rows through the target's log, and `LogCompactor` purges by size, whatever a follower lacks. The checker
sets `cluster.raftLogRetentionBytes` to 1 MiB, so a short stall during the move cost frankfurt-5 a snapshot of 18 s. A copy does not
acknowledge entries during its snapshot, which left one working copy. The default of 32 MiB needs a larger move or a longer stall.

**Fix.** Before a purge, every copy asks the other members for their applied index, and keeps what one of them lacks. It stops waiting
for a member that has been silent for five seconds, after 256 MiB beyond the retention, or when its own disk is short of space.

**Cost.** One status call to each member for a purge, and a longer log while a member lags.

**Limit.** A node that was stopped or paused for longer can still need a snapshot.

**Test.** `FaultyDiskTest.stalledFollowerNeedsNoSnapshotAfterWritesBeyondLogRetention`, which failed before the fix.
