# Placement by disk space, requests and speed

The rules are in [docs/replication.md](../docs/replication.md#balancing), and the figures in
[the figures of format 4](earlier-figures.md#capacity-and-scale-out).

## Problem

After an import of 80 GB into sites of 17 and 18 nodes, 413 pushes failed because a disk was nearly full. The same run had bursts of 50
to 70 leader changes. We believed that those VMs had 52 GB of disk. VMs of that type have 24 GB free, of which the data needed 14.

The logs were gone, so we replayed the import against the planner alone, with three seeds and instant moves:

| | Previous planner | Present planner |
|---|---|---|
| GiB moved | 49–64 | 9–14 |
| Changes of preferred leaders | 312–377, up to 29 in one step | 77–87 |
| Fullest node, GiB | 15–16, or 20–21 with the copies that moves left | 15 |

- A shard's weight was relative to the largest shard, so one growing shard changed all weights.
- Every node computed all leaders again from each topology, and one changed weight reshuffled most of them. Both nodes count a
  transfer, so 29 transfers show as 58 changes.
- A moved replica stayed for ten minutes. Moves already waited for running requests, so it now goes as soon as no request reads it.

## Options

| Option | Result |
|---|---|
| One load for each node: its share of bytes plus its share of requests | Rejected on paper. The nodes of a busy project would get other shards to make up their bytes. |
| Pause balancing while the site grows | Rejected on paper. A busy site always grows, and nodes are added during imports. |
| **A score over requests and bytes, and a cost for each step** | Chosen. Disk space is a constraint, and leaders are stored in the topology. |
| Replace several members of a shard in one move | Built and removed. With all three replaced, the old members took requests that they could not finish, and 69 pushes failed. |

## Growth from 3 to 30 nodes

With Zipf-distributed pushes over 2,000 projects, the first has 12.2% of them. If a leader does three times a follower's work, that
project's leader caps the gain at 4.5 times, close to the 3.3 to 4.3 that we had measured. Spreading its pushes over its three nodes
raises the cap to 8.2. One-core VMs of one type differed in speed by a factor of 3.2, so the planner also measures speeds.

Both changes were in one run, which still had Ratis, and they gained nothing that we can show: 2.8 to 4.6 times. We had no
budget to measure either alone.

- The first project's pushes did reach its three nodes evenly, about 450 a second in all, but took 400 ms each. All of its 200
  branches were then in use, and most clients of the closed loop queued for one. Rounds of 20 s took another 5 to 10 s to end.
  Counted over the 20 s alone, the last rounds gave 3,000 to 3,500 pushes a second.
- The other machines were 52 to 85% busy all the same, because a push cost 10 to 12 ms of CPU instead of 5 to 6. Log entries held 1.4
  commands instead of 2.5. In an 8 s profile of one node, RocksDB's compaction was 35% and repacking 18%.
- So eight times needs both a project that is served by more than three nodes or a cheaper push, and about half the CPU time at this size.

We first tried one-core VMs, to save money. Three of them gave 40 pushes a second, a seventeenth of three with two cores: the JIT
compiler starved, and the nodes withdrew in turn because waiting for the processor looked like a slow disk.

## 80 GB on 14 nodes a site

No disk filled. The import moved 3 shards at the primary and caused 72 and 87 leader changes in twelve minutes; the peak load after it caused none.

- **One of 13,000 imports failed.** A follower stayed about 10 s behind for four minutes, probably because its downloads from the leader
  were slow. It served again whenever it had applied the entry that had been overdue. It now serves only after a read that was fast. That
  change was not run at this size.
- **CPU time of a push.** At 70 pushes a second we saw 113 to 140 ms, which looks worse than the 50 ms that had puzzled us. The figure divides
  all of a site's CPU time by its pushes: it includes five fetches, a comment and the other site's records. Nearly idle nodes still used about
  a fifth of a core each, which alone is 40 ms at that rate. After 20 minutes, compilation was a third of one node's profile, because each node
  sees only a fourteenth of the requests. At 680 pushes and fetches a second, the same site spent 23 ms.
- Two polls grew with the square of the site, those for leaders and for link reports. They now run less often; we did not measure that alone.

## 140,000 projects

For minutes after the projects were created, the primary's log entries held 2.6 commands instead of 1.4, and its push p99 was up to four
times as high. The likely cause (read, not profiled) is `ActivityObserver`, which in that run read every waiting project each second
although it analyzed only 2,000 of them.

A profile also showed 4% of a node's time in `LogFollower`, which kept and copied the changed projects of shards that the node did not
lead. Both are fixed, but the run was not repeated.
