# One full repack for each site

## Problem

At saturation, repacking was 19% of a push's CPU time (async-profiler on six nodes, without the compiler). Full repacks were 15 of those points: 9 for the
search for deltas and 3 for bitmaps. All six copies computed the same result.

## Options

| Option | Result |
|---|---|
| Put each repack in the Raft log, so that all copies have the same packs | Rejected without building. Applying would wait for a download, and every copy would be rewritten whenever one is cloned. |
| The leader sends its packs after each repack | Rejected for the second reason, and because the leader of a busy shard has the most work already. |
| Share incremental repacks too | Rejected. They only copy entries, and a download would still hash, write, sync and verify the same bytes. |
| **A copy for which a full repack is due asks one member for its packs** | Chosen. Manifests stay local, and nothing waits for it. |

The member follows from the project's ID and the nodes' health. It offers the packs that it has if they hold half of the caller's newer objects, and otherwise
repacks first. The caller polls, because three maintenance threads that block on each other's nodes can deadlock. A node that has been asked never asks further,
so two nodes that each name the other both finish.

The caller treats the download as the output of its own repack. It packs the objects that are missing from it, and the existing guard checks that none was dropped.
Two more checks are new:

- **Each downloaded object must already be stored and not pruned.** So a copy gains no object outside the log, and a lagging peer cannot undo a purge.
- **Each object is decoded and hashed.** A file's SHA-256 is computed after the writer has produced it, so a flipped bit in that node's memory would otherwise
  reach all copies at once. This is three quarters of the cost of a copy. Bitmaps are only checked against their CRC.

Projects whose objects average more than 8 KiB are still repacked on each node. That limit is an estimate from the costs of a byte and of an object; it was not measured.

## Measurements

Four cores, six new JVMs, 64 clients and 20,000 pushes to 50 projects, until no repack was pending. One run each, with the profiler on.

| | Maintenance threads, ms a push | Share of the CPU time, % | Full, copied and incremental repacks | Packs, MiB |
|---|---|---|---|---|
| Before | 3.76 | 15.1 | 18, 0, 859 | 413 |
| Full repacks are copied | 2.40 | 11.5 | 8, 16, 846 | 389 |
| A growing hot tier also waits for 2,048 objects | 2.18 | 9.5 | 7, 11, 514 | 423 |

Two more runs with both changes, and unrelated ones, took 2.09 and 2.14 ms, with 444 and 417 MiB. The second row had one more round of full repacks, so the gain of the last
change is smaller than it looks. The size of the packs depends mostly on when the last full repack ran. A copy costs about a ninth of a repack, and serving it was below 0.05%.

On 32 cores, in [the comparison of four builds](follower-results.md#measurements), a push without both changes took 1.16 times the CPU time (1.11 to 1.23 in six rounds).
That build served 6% more pushes, however. The processors were about two thirds busy, and we did not find the cause.

## Wrong guesses

- **Repacking would fall to a third.** It fell to 0.58. Of the remaining 9.5 points, the two full repacks are 4.8, incremental ones 3.6 and the copies 0.8.
- **Incremental repacks have a high fixed cost,** with their syncs and scans. With 40% fewer of them, their share stayed at 3.5%, of which 0.7 now runs while a copy waits for its peer.
  They cost about the same for each object that they copy.

## What is left

| Idea | At most, % | Why not |
|---|---|---|
| No bitmaps until somebody clones | 2.2 | The first clone of a large project would walk all of it. |
| Merge small packs less often | 1 | Each fetch would search more packs, and there are five for each push. |
| A delta window of 4 | 1 | [It costs 2 to 5% of the disk](store-cost.md#rejected). |

The benchmark's client sends whole objects. Stock Git sends deltas, which leave less to search for.
