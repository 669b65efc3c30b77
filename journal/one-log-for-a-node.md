# One log and event loop for each node

## Problem

At saturation a push took about 12 ms of CPU time over the six nodes of two sites, of which about 2 are unavoidable. Three nodes, three shards and two lanes make 18 queues,
so a log entry held 1.5 commands. [Earlier designs](raft-core.md) had been judged at 100 pushes a second, where batching cannot show. The plan was one log, one sync and one message to each peer
for all shards of a node.

## Method

`scripts/benchmark compare --clients 64 --projects 50 --fetch-rate 0` saturates each build with closed-loop clients, which choose a node at random. It counts both sites without the compiler.

| Machine | Use | Noise |
|---|---|---|
| 32 cores, `--cores 6`, after 36,000 pushes | About 900 pushes a second; shares by thread from `/proc` | Two runs at once disturbed each other |
| Four cores of a busy host, `--unconfined`, after 10,000 to 20,000 pushes | About 200 a second; profiles, and builds that take turns | One build's rounds differ by up to half, and the ratio within a round by 0.06 |

## Profile

The shares are of 9059cf19 on the 32-core machine, in three runs, with the compiler's 7% included. The parts in the last column are from async-profiler on the small machine.

| Threads | CPU time, % | Context switches, % | Largest parts |
|---|---|---|---|
| Requests and streams | 28 to 29 | 30 to 32 | Streams 8, the push 7, Jetty and Javalin 6, the advertisement 2, authorization 1 |
| Applying | 25 to 27 | 8 to 9 | Evaluation 10, RocksDB's write 4 |
| Repacking | 12 to 15 | 4 to 5 | |
| Raft | 12 to 13 | 31 to 33 | Of these, **writing and syncing all logs 1.5** |
| gRPC | 4 to 5 | 6 | |
| Jetty's selector | 2 to 3 | 9 to 10 | |

No Java method has more than 1.4% of its own.

## The most that batching can gain

A site with one shard and one lane already has one log, one sync for each round and one stream of messages. It also has one leader, one sender and one receiver, which a shared log would not give.
So it bounds the redesign, and it takes two constants to build.

| | Three shards, two lanes | One shard, one lane |
|---|---|---|
| Entries for a push, at both sites | 1.06, 1.09, 1.01 | 0.32, 0.30, 0.29 |
| Context switches | 68, 83, 71 | 52, 69, 60 |
| CPU ms, in the same three rounds | 12.1, 18.0, 13.9 | 10.0, 14.6, 12.1 |

The ratios are 0.83, 0.81 and 0.87. In one run on the large machine, Raft's threads had 7% instead of 12, and applying still 27%: its cost is per command, not per entry.

A log shared by three shards would keep three leaders, so each pair of nodes would still exchange the appends of one shard and the proposals of another. It could save part of the 1.5% for syncs, and some of
Raft's messages. We estimate 3 to 5% in all, and did not build it. It would need a new file format, and compaction and [erasure](secret-purge.md) across shards. One damaged segment would stop all shards of a node.

## What was tried

| Change | Result | Verdict |
|---|---|---|
| One barrier for a push at a follower, instead of three (96e5422f) | In separate runs, context switches fell from 76–88 to 68–83. Its CPU time was not measured alone. | Kept |
| A chunk of the ref listing is rewritten without strings or a tree (de17548b) | It had been 0.4% of the time and 2.7% of the allocation. Not measured alone. | Kept |
| Raft's sockets are buffered below TLS (0912e0ba) | One read for a message instead of two. Not measured alone. | Kept |
| A saturated node spaces its batches by twice its scheduling delay (03c472cf, removed in 141e5090) | CPU 1.02, 0.98, 0.90, and as many entries as before: 1.07, 1.04, 1.03 against 1.05, 1.04, 1.04 | Dropped |
| Records wait 160 ms instead of 40 before a delivery, which scales 40 and 10 ms to the small machine | CPU 0.97, 1.05, 0.91; entries 0.94 | Not worth the lag |
| A time slice of 0.3 ms instead of 2.8 for Raft's threads, by `sched_setattr`, so that they preempt others on waking | At 130 pushes a second, in seven turns, the p50 was 9 to 23 ms against 9 to 28, and higher in five | Not built |
| The same, also for the selector and the carriers | 9 to 22 ms, lower in four | Not built |
| Transparent huge pages | 9.15, 12.5, 9.49 ms against 9.93, 13.2, 9.00 | Within the noise, as [before](hot-path.md) |

**The barrier.** A follower measured its lag for the advertisement, read linearizably, and measured its lag again for the POST. The read now reuses the first check. The copy then has every object that the
client's pack can depend on, so a small POST on the same connection within a second skips its check. A push that needs the latest state, such as an upload for review, is recognized after its body
has been read, and still measures the lag and can be passed on. So a disk that hangs between the two requests fails no more pushes than before. A [cached check](ci-load.md#wrong-guesses) would have.

**Why pacing did nothing.** By Little's law, a batch cannot hold more commands than its queue has requests in progress. Of 64 clients, each of the nine pairs of node and shard had seven, spread over about 15 waits
for a processor. So two such waits were no longer than the gap between two commands, and the pacer never applied. Batches of three need a wait of two gaps, or over a quarter of the whole latency.
A site that must keep its p99 under 100 ms has far fewer requests in progress, and would have to multiply its latency to batch. Only fewer queues help, and a load balancer that follows
`X-Legate-Nodes` already gives those.

## Against the release

The goal was 2.5 times less CPU time than 19c51aa9, and it is missed. The two builds need different configurations, so each ran under its own benchmark, and the two took turns of 3 s on the small machine.
After 15,000 pushes, the release took 9.6, 12.5 and 15.1 ms in three rounds, and the build with these changes, shared repacks and [lazy followers](follower-results.md) 10.5, 12.7 and 12.9.
The compilers still took 2 to 3 ms a push in both.

On the large machine the gain was 1.3 to 1.4 times, and is 1.4 in [the final build](../docs/performance.md#processor-time). `compare` at saturation on six cores gave 7.1 and 6.8 ms a push at 1,069 and 1,172 pushes a second, with a p99 of 158 and 140 ms.
The release took 12.6, 10.2 and 8.8 ms at 613, 827 and 950 a second, with a p99 of 1,383, 1,106 and 1,105 ms. There, context switches fell from 57–65 to 40–42, and entries from 1.15–1.27 to 0.9.
The release went on repacking after its round, at 250 ms a second on each node, which its figure omits. We did not find out why the small machine showed no gain.

One run of `latency --unconfined --warm-up 3000 --pushes 300` on the small machine gave stock Git a p50 of 26.9 ms alone, 39.3 with Legate and 47.6 with JGit, and a p99 of 53, 86 and 136.
So Legate added 0.60 of JGit's time, where the goal is half, and its p99 was 1.6 times the client's, where the goal is 1.25.

What stands in the way is the work for each command, not its coordination: six copies evaluate and store every push, and the request's own code has no large part. Perfect batching would leave 0.83 of that.

## A last profile

After lazy followers and shared repacks, on six nodes that shared three cores and had taken 14,000 pushes. In percent of the CPU time without the compilers:

| Work | Share | Its largest part that could go |
|---|---|---|
| gRPC and the streams between sites | 18 | Parsing the peer's certificate for each call, 0.3 |
| HTTP and the push itself | 17 | Notices about aliases, 0.6 |
| Evaluation | 14 | The request table, 1.8 |
| Raft | 12 | |
| Repacking | 12 | The search for deltas, 4.8, which [costs disk space](store-cost.md#rejected) |
| Storing and listeners | 8 | Memtable inserts, 2.0 |
| Garbage collection, timers and other threads | 19 | |

Removing all five parts would save less than a tenth, and two builds that differ by 4% cannot be told apart. None was changed. A factor of 2.5 over format 5 would need about half of the remaining time to go.

## Wrong guesses

- **Syncs and messages were expected to be the cost of small batches.** They are a third of the context switches, but an eighth of the time.
- **One run of one shard read 6.1 ms against 9.0 to 9.9,** which looked like a gain of a third. It had the machine to itself, because its neighbor had failed to start.
- **The C1 compiler alone** gives stable figures after 2,000 pushes, but lacks the intrinsics for AES-GCM. It showed Raft's threads at 19%.
- **The idle cost** read 330 ms a second for a node, instead of 55, because the benchmark measured it while deferred repacks ran. It now waits for them.
