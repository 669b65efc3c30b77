# The cost of consensus

## Problem

A prototype on Ratis's gRPC transport took 2.3 to 2.7 ms of CPU for each 4 KiB entry, summed over three
nodes, at 64 clients. Git's own work on a small push is about 1 ms.

## Design

Ratis keeps elections, the log and commitment. The transport is ours: blocking TLS sockets on platform
threads, because virtual threads are not preempted and Git work would delay heartbeats. We needed our own
anyway, to filter messages during [recovery](recovery-before-voting.md). We did not measure it against the
gRPC transport, so no gain is claimed for it.

## Measurements

`scripts/benchmark consensus`: one run of each variant on each of three 8-core AMD EPYC VMs, in random order.
Each row changes one thing. The figures are CPU for each write at 64 clients, in ms, in the order of the VMs.

| Variant | CPU | Writes a second |
|---|---|---|
| Default: 6 shards, 2 lanes | 1.21, 1.04, 1.18 | 5,134, 5,497, 5,017 |
| Commit index sent at once, not with the next entries | 1.36, 0.99, 1.30 | 4,672, 5,789, 4,596 |
| 64 KiB preallocation, not 1 MiB | 1.87, 1.05, 1.35 | 3,308, 5,336, 4,270 |
| 1 lane | 1.23, 0.85, 1.24 | 4,910, 6,706, 4,676 |
| 4 lanes | 1.77, 1.05, 1.45 | 3,434, 5,648, 4,163 |
| 1 shard | 0.35, 0.39, 0.36 | 10,730, 7,503, 9,905 |
| 3 shards | 0.82, 0.58, 0.74 | 6,557, 9,094, 6,817 |
| 12 shards | 3.00, 1.91, 2.40 | 2,143, 3,027, 2,626 |

Only batching stands out from the noise. The default costs 2.0 to 2.4 ms at 8 clients, where nearly every write
is its own entry, and 0.32 to 0.43 ms at 512. Fewer shards batch better. Six remains the default because a
shard cannot be split later.

Delaying the commit index removes half of the messages on paper, and gained 10% on two VMs and lost 5% on the third.

A profile put Ratis's timers among the top Java frames, so we turned them off. Three alternating pairs of runs
gave 1.24, 1.06 and 1.07 ms without them and 1.64, 1.03 and 1.08 ms with them: no measurable gain. The change
stays because it drops a dependency. A stale library left the timers on in the table above.

## The limit

A commit needs one round trip and one `fdatasync`, about 0.6 ms here. One client sees 1.9 to 2.4 ms, and a
linearizable read 0.4 to 0.7 ms. In a profile, 56% of the CPU was in the kernel, mostly switching between the
threads that Ratis passes an entry through. One log for all shards would remove most of that. It was not built.
