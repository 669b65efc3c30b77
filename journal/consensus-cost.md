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

## Hand-offs

In a profile, half of the CPU time was in the kernel, mostly switching threads. A write on a follower woke 14 threads
in sequence: lane, leader's connection, appender, follower's connection, log worker, its return from the sync, Ratis's
pool, connection, appender, commit thread, applier, connection, lane, caller. Nine remain. The rule is now that the
thread which makes a message due writes it, and the thread which reads a reply runs what depends on it.

Consecutive runs on one VM differed threefold, which hid everything. So we ran a copy of `benchmark consensus` for each
build at the same time on one 8-core AMD EPYC VM, and let them take turns in slices of 330 ms. Each row adds one change
to the row above. Times are three consecutive rounds in ms; the first was still compiling. Wake-ups are of the last round,
and include timers.

| Change | Write, 1 client: p50 | CPU | Wake-ups | Write, 8 clients: CPU | Read: p50 | Wake-ups |
|---|---|---|---|---|---|---|
| Before | 2.71, 2.27, 2.39 | 5.87, 4.68, 4.92 | 42.5 | 2.57, 2.30, 2.30 | 0.39, 0.38, 0.41 | 7.1 |
| Ratis completes an append without its pool | 2.52, 2.14, 2.16 | 5.43, 4.69, 4.49 | 37.7 | 2.62, 2.41, 2.22 | 0.45, 0.39, 0.42 | 6.9 |
| The log worker and the applier write replies | 2.37, 2.02, 2.13 | 5.02, 4.06, 4.34 | 35.7 | 2.64, 2.32, 2.35 | 0.38, 0.37, 0.42 | 6.9 |
| Entries are sent without the appender's thread; one timer for all shards | 2.61, 2.05, 2.07 | 5.60, 4.01, 4.12 | 32.3 | 2.80, 2.32, 2.42 | 0.54, 0.47, 0.53 | 8.2 |
| Lanes have no threads | 2.43, 1.85, 2.00 | 5.10, 3.70, 3.96 | 30.2 | 2.47, 2.20, 2.30 | 0.52, 0.46, 0.52 | 8.2 |
| A reader calls one peer itself | 2.43, 1.91, 1.99 | 5.64, 3.89, 4.06 | 30.0 | 2.52, 2.44, 2.30 | 0.36, 0.27, 0.33 | 3.9 |

One client's write is 11 to 16% faster, and a read 8 to 29%. We expected twice that. With eight clients there is no
gain in CPU time, although wake-ups fell from 28 to 23. A quarter of the remaining wake-ups are inside `fdatasync`,
which waits three times on these VMs.

Whole pushes confirm it. `benchmark throughput --cores 3 --projects 50 --rates 80,80`, with the C1 compiler only, alternated
the builds before and after these five changes on two VMs. CPU time for each push fell in five of six pairs, by 8% on average:

| | First VM, ms | Second VM, ms |
|---|---|---|
| Before | 30.0, 28.7, 26.4 | 27.5, 25.4, 27.9 |
| After | 26.9, 24.4, 25.1 | 24.7, 26.4, 24.8 |

A second sliced run tried three more changes, and none was kept:

| Change | Write, 1 client: p50 | Write, 8 clients: CPU | Wake-ups, 8 clients |
|---|---|---|---|
| None | 2.28, 1.93, 2.16 | 2.52, 2.56, 2.34 | 22.2 |
| Do not wake the commit thread for a reply that cannot commit | 2.20, 2.03, 2.05 | 2.54, 2.22, 2.29 | 21.5 |
| Batch the second follower's entries for 5 to 15 ms | 2.13, 2.16, 2.06 | 2.38, 2.20, 2.11 | 19.6 |
| One lane | 2.29, 2.13, 2.13 | 2.64, 2.24, 2.38 | 22.6 |

Batching the second follower saves a tenth of consensus, or 2% of a push. But a write followed by a read was 3 to 5% slower,
and any delay at the first follower would reach the client. We did not build one write for several shards' messages: all
socket writes on the Raft port are under 3% of a push's CPU time.

## One log for all shards

It was not built. Consensus is about half of the time that Legate adds to a push, but only a quarter of its CPU time.

**Latency.** We logged each commit and read of 3,000 stock pushes in `benchmark latency --cores 3`. The client alone took
13.0 ms (p99 14.6), and with Legate 15.0 ms (p99 20.2). Of that, the commit was 0.85 to 0.93 ms (p99 1.7 to 3.6, by thousands of
pushes) and the read 0.16 ms (p99 0.6). A shared log still needs a round trip and a sync, so it could save about half a millisecond,
and the p99 is 2 ms above 1.25 times the client's. On a slower VM the client took 32.2 ms (p99 43.6), the push 40.3 ms (p99 56.0)
and the commit 3.0 ms (p99 7.0 to 8.1). There a commit twice as fast would just have closed the gap of 1.5 ms.

| Three alternating runs of 400 pushes | Added at the median, ms | p99 over the client's |
|---|---|---|
| Three nodes a site | 8.2, 2.7, 2.9 | 1.30, 1.94, 1.53 |
| One node a site, on the same three cores | 5.6, 1.6, 1.6 | 1.19, 1.35, 1.11 |

Three nodes have the longer tail, by more than the commit explains. They also compile, apply and repack three times on
those cores; we did not separate these causes.

**Throughput.** At 200 pushes a second on three nearly saturated cores, a profile of the replica gave 6% to the log and 17% to the rest
of Raft with its transport. Applying took 17%, and requests, repacking, streams and the JVM 60%. A prototype of a shared log
on MicroRaft had used a fifth of Ratis's CPU time on gRPC. Even that ratio would add only 23% to the throughput. It would cost
our own log recovery, compaction and migration, and MicroRaft's heartbeats are whole seconds, which rules out failover within one.

`RatisPatches` sets private fields of Ratis, for the first change above, for [timeouts](election-timeouts.md) and for [two faults](recovery-before-voting.md).
The alternative was a fork.
