# Packs that the sender builds

## Problem

With [the gates](backlog-isolation.md), a drain at peak load used 20 to 27% of a link of 1 Gbit/s. The goal was 90%, with a push's p99 within 1.5 times. **It is still missed.**

The receiver moved the blobs of each delivery into a pack of at most 2 MiB, which the shard's other nodes then fetched. Pushes over 512 KiB, about 40% of the benchmark's bytes, arrived as packs of their own.
So a busy project collected hundreds of small packs and merged them again: in one run on three cores, repacks at the primary wrote 1,276 MB for a backlog of 470.

## Design

The sender takes up to 8 MiB of one project's records, and builds one pack of their whole blobs in memory. It includes the blobs of small stored packs, whose checksums it verifies, because the new pack gets a new
hash. The pack travels like any file: in chunks, passed on to the other nodes as they arrive, and hashed and written once on each. Commits, trees and deltas stay with their records, so a crash or a prune
between two commits leaves the store closed under reachability. The receiver's packing, its copy gate and the replacement of payloads are deleted.

| Option | Judgement |
|---|---|
| The pack on the sender's disk | Not built. It would add a fourth write of each byte. |
| Building as a step of `ProjectStream`, with the window taken chunk by chunk | Not built. Streams take turns, so thousands could each hold a pack while they wait. |
| **Building inside the delivery, which takes the window for all of it** | The window bounds the heap. A failure repeats at most a window, and a short cut only the unanswered chunks. A record above the batch's limit still resumes at an offset. |
| Commits and trees in the pack too | Not built. Each record names the pack, which would revive the pruned commits of earlier records without their parents. |
| Plain TLS streams instead of gRPC | Not built. See [the limit](#the-limit). |

Building costs the sender 3.7 ms of CPU time for a MB, in a sampled profile: RocksDB's reads, SHA-1 and SHA-256 in about equal parts.

A primary relays such records to a third site a few at a time, and each names the whole pack. Remembering the sent packs in the project's stream was not enough, because the stream ends between two commits:
the primary sent 29.2 MB for a backlog of 12.9 in `RelayedBacklogTest`. With the memory in the replicator it sent 12.9.

## Method

The [short drain](backlog-isolation.md#method) with `--projects 100 --duration 15s --cut-duration 4s` and 10,000 updates, on a quiet 32-core machine whose six nodes share a disk. To try more
variants, a temporary build repeated the cut and the drain on one cluster, and logged the stages of each delivery. **Each row is one run**, and later drains of a cluster overlap with the repacks of earlier ones.
The connected p99 is that of 180 stock pushes. No request failed. The previous build did not run alternately with these.

## Results

| Backlog | Gates | Link | Stock p99 over connected: primary, replica | Light client | Primary's processors |
|---|---|---|---|---|---|
| 1,200 MB | **Pause after every step (the default)** | 27% | 1.30, 1.21 | 2.0, 1.6 | 51% |
| 1,200 MB | Pause only beyond 4 ms for a sync of 512 KiB, and 8 ms for a commit | 54% | 5.2, 1.9 | 11.3, 4.7 | 72% |
| 1,200 MB, in memory | The same | 53% | 5.3, 3.5 | 11.4, 7.4 | 67% |
| 1,200 MB, in memory | Two writers, and commits of twice the size and 16 ms | 62% | 4.1, 2.3 | 4.7, 4.3 | 63% |
| 120 updates of 12 MB, in memory | Two writers, 4 and 8 ms | 68% | 2.1, 2.2 | 1.7, 2.1 | 60% |
| 140 MB | **The default** | 14.8 s | 1.10, 1.28 | 1.8, 1.8 | 50% |
| 140 MB | 4 and 8 ms | 7.3 s | 1.9, 3.3 | 3.7, 4.3 | 58% |

The faster gates are in "Pack the blobs of a backlog at the sender", and "Pause after every step of a backlog again" removes them. With the default gates, the packs alone gain no rate that these runs can show.
They do remove the merges: the primary's repacks wrote less than 200 MB during the first drain.

### The window

A first series reached 38 to 44% whatever the gates did, while they were idle half of the time. It ran with tracing and an unrelated heap leak, so its latencies are not listed. The log of deliveries
and the code showed four causes. The first three were fixed together, which gave the 53 to 62% above.

| Cause | Change |
|---|---|
| A delivery held its share of the window until its last commit. | Each stored chunk frees its bytes. The window still adapts to the whole delivery's latency, or slow commits would pile up. |
| Live files made every node count as a sender of backlog, so the busiest kept a third of the receiver's budget to the end. | Only a node with over 2 MiB in flight counts. |
| Replies just over two seconds took the window from 85 MB to 1 MB, and the link idled for two seconds. | It shrinks by a quarter at two seconds, and fully at 3.5. |
| Packing waited behind the disk's pauses for incoming backlog. With the default gates the replica sent 11 MB/s in its first 12 s, and about 48 afterwards. | Packing has its own gate. The table predates this. |

### Other links

| Scenario, one run each, without users | Result |
|---|---|
| 1% loss and updates of 4 MB, before the changes of the window, beside another benchmark | 40%; the earlier build had 49 to 59% on twice the cores |
| Up for 3 s in 13, three nodes a site | 2, 11, 29, 22 and 23% in cycles 1 to 5 |
| The same, resetting the connections that were busy in the cut | 0, 6, 19, 23 and 16%; not kept |

Sampling `ss -ti` with one node a site showed why flapping stays low. BBR sends twice the link's capacity into the cut, so up to 64 MB wait in socket buffers. After the cut they are retransmitted for calls that were
cancelled, beside their repetitions on the idle pool, and both suffer losses. Resetting the old connections saves those bytes, but leaves no pool that knows the link's rate. The next design should
keep the calls alive through the cut, so that the retransmitted bytes count, and send only new data on the idle pool. That needs timeouts at the receiver that do not run during a cut.

## Live records

In a profile at about 250 pushes a second, the streams were 16% of a push's CPU time, and two thirds of that was the cost of a call. Records now linger for 20 ms instead of 10, and the first after a pause still leaves at once. By arithmetic,
a message then has 3.5 deliveries instead of 2 at 1,500 pushes a second. Neither the gain nor the lag under load was measured. One message for all of a peer's nodes was not built: it
helps only a site of three nodes, and adds a forwarded proposal for two thirds of the records.

## Wrong guesses

- **The disk is the limit.** On one machine, six writers with syncs of 256 KiB reached 1,050 MB/s, while a small sync had a p99 of 2 ms. And the drain in memory harmed pushes as much as that on the disk.
- **A step that ends quickly has delayed nobody.** Steps stayed near their targets while the p99 rose fivefold. A step's duration shows a queue at the disk, but hardly one at the processors.
- **A byte would cost 15 ms for a MB at the primary.** It costs about twice that, and the records as much again.

## The limit

Processors. Peak load keeps the primary's 12 virtual cores about 45% busy. Subtracting that load from the threads' times, a MB of large updates costs its three nodes about 32 ms: 13 in gRPC's threads and 19 in hashing,
writing and the handlers. Small updates cost about 50. At 90% of the link that is 3.6 to 5.6 more cores, or 75 to 90% busy, and pushes already suffered at 65%.

The same hashing and writing took under 2 ms for a MB on one node of another machine, against 6 here. Page faults of the virtual machine may explain that; nobody has profiled it there. Do that first. Then try a gate that
follows the node's utilization, so that a lightly loaded site drains at the faster rate, and plain streams for the copies inside a site.

With [30 nodes a site](full-size.md), the drain used 39% of the link while no resource was above 65%. The window is a suspect there: each sender obeys the smallest share that any node of the peer issues, which is 128 MiB divided
by all 30 senders, although its batches spread over 30 receivers. The slowest sender averaged about 4 MB/s, which is one such share a second. That is a reading of the code, and was not traced. A budget for each pair of nodes would remove that limit.
