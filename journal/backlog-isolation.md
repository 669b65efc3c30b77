# Isolating a backlog from users

## Problem

A drain raised the p99 of live pushes 3 to 17 times and used a third of the link ([real packets](packet-link.md)). Two rounds of tuning the credit
([first](backlog-drain.md), [second](drain-rate.md)) had failed, and nobody had traced a slow push.

## Method

`backlog --trace` times ten stages of a write with Flight Recorder's method tracing, so the product has no code for it. Each of the slowest 1% of
the light client's pushes is charged the longest span of each stage that overlaps it, on any node of its site. That shows coincidence and not
cause: stages nest, a collection pause counts in every stage that it interrupts, and `file copy` includes the backlog's own copies.

```sh
scripts/benchmark backlog --packets --congestion-control bbr --mixed --cores 12 --megabits 1000 --duration 10s --cut-duration 5s \
    --git-rate 12 --projects 100 --trace --updates 8000 --megabytes 960    # "small": --updates 12000 --megabytes 170
```

A run takes two minutes. Each row below is **one run** on a quiet 32-core machine whose six nodes share one disk. In the runs marked \*, the machine's
host withheld its processors for 17 to 63 s in total. The connected p99 is that of 700 light pushes, or of 80 to 120 stock ones.

## What a slow push waited for

Milliseconds at the primary, with the credit. These runs had a link whose delay changed during the set-up, which BBR remembers, so their rates are
too low.

| Variant | Link | p99 connected, draining | Slowest 1% | Log sync | Apply | Empty request | Collection |
|---|---|---|---|---|---|---|---|
| Default\* | 18% | 42, 236 | 306 | **185** | 50 | 33 | 4 |
| Data in memory (tmpfs) | 40% | 24, 68 | 108 | 4 | **37** | 21 | 16 |
| ZGC\* | 30% | 35, 135 | 174 | 17 | 43 | 13 | 0 |
| New JVMs, 22 leader changes | 16% | 36, 270 | 345 | **185** | 54 | 12 | 9 |
| Small\* | 9% | 30, 66 | 81 | 18 | 22 | 8 | 9 |

The causes, in order:

1. **The log's sync behind bulk writes.** Nothing bounded how many packs, copies, repacks and flushes were in the disk's queue together. The
   disk sustains about 400 MB/s, and both sites wrote 9 GB for a backlog of 1.15.
2. **The apply thread and processors.** Peak load alone keeps each site's 12 cores half busy, a tenth of that in the compiler. A drained MB costs
   the primary about 50 ms more: 24 in gRPC's threads, 17 in hashing and writing, 8 in applying.
3. **Collection pauses** of 10 to 20 ms. ZGC removed them and left the p99 at four times.
4. **Elections** follow from the first two. No database stall was seen.

A script that only wrote and synced files showed what the disk needs. Six writers shared 300 MB/s, while a seventh synced 4 KB:

| Bytes between syncs | 256 KiB | 1 MiB | 8 MiB |
|---|---|---|---|
| p99 of the small sync in two runs, ms | 2, 8 | 5, 17 | 17, 74 |

So the bytes in the queue decide, and not the rate, which is all that a credit can limit. Deleting files at 200 MB/s changed nothing.

## Design

A node with users admits one bounded step of each kind at a time, and pauses in proportion to the step's duration.
[Replication](../docs/replication.md#backlog-and-users) lists the gates. Nothing is learned, so there is no baseline to get wrong, no ramp and no
collapse. The senders' windows pass the pressure on. The credit, its congestion detector and the load sensor are deleted.

| Step | Link | Light p99 over connected: primary, replica | Stock | Log sync in the slowest 1%, ms |
|---|---|---|---|---|
| No credit; one 2 MiB step at a time, without pauses | 24% | 4.4, 5.5 | 3.6, 3.0 | 108, with 6 leader changes |
| Pauses of half a step | 33% | 4.2, 3.1 | 2.6, 1.6 | 183 |
| Pauses of 1.5 steps, and half the window | 23% | 3.2, 2.3 | 1.0, 1.3 | 89 |
| Every sync of 512 KiB through one gate, with pauses of 2; commits 1.5; bounded flushes; repacks deferred\* | 32% | 1.4, 1.3 | 1.2, 1.2 | 16 |
| The same in memory | 48% | 3.0, 1.7 | 1.7, 1.7 | 7 |
| 256 KiB, with pauses of 4; commits 3 | 22% | 1.4, 1.2 | 1.3, 1.2 | 5 |

The fourth row's connected p99 was twice the usual one, which flatters it, and at least one fetch was refused as overload. Its four changes were not
measured alone. Deferring repacks at the sender lowered their writes from 2.2 to 1.0 GB. The default is the last row with pauses of 4 for commits too.

## Against the release

Alternately, with `--updates 5000 --megabytes 600 --projects 50 --cut-duration 3s` and without `--trace`. The release is 19c51aa9 with this benchmark. The
new build also has the [new transport](link-transport.md) and every other change since. No request failed.

| Three runs each | Release | Gates |
|---|---|---|
| Share of the link, % | 29, 28, 28 | 23, 27, 26 |
| Stock push p99 over connected, primary | 2.17, 1.31, 1.47 | 1.64, 1.14, 1.49 |
| The same at the replica | 1.01, 1.31, 1.10 | 1.48, 1.09, 1.03 |
| Light push p99 over connected, primary | 3.20, 2.24, 2.44 | 2.55, 1.45, 1.18 |
| The same at the replica | 1.27, 1.27, 1.30 | 1.65, 1.23, 0.84 |
| Lag p99 in a project without backlog, ms | 641, 677, 421 | 708, 143, 257 |

The ranges overlap, so these runs alone prove no gain. The size was chosen to fit six runs into a quarter of an hour, and that was a mistake: the credit
spends the first ten seconds of such a drain at a low rate, and does its damage only afterwards. The gates' worst seconds are the first seven instead.
One run with 10,000 updates of 14 KB took 16 s, with 1.21 and 1.11 for stock Git and 2.19 and 1.40 for the light client. With pauses of 1.5 for commits,
12,000 such updates had given 2.5 and 2.9 for stock Git\*.

**At full size** (25,000 updates, 3 GB, with the command of [real packets](packet-link.md)), one run took 119 s, or 20% of the link. No request failed, and
each site counted two leader changes. The release's three runs there, on a link that still changed its delay, reached 25 to 33%.

| p99 over connected: primary, replica | Release, earlier | Gates |
|---|---|---|
| Stock Git | 5.4 to 7.3, 3.0 to 16.9 | 1.43, 1.58 |
| Light client | 10.5 to 29 at the primary | 2.25, 1.68 |

Stock Git stayed within 1.5 times at both sites in two short runs of three, and not at full size. The goal of 90% of the link is missed, and the drain is slower
than it was. **Not measured with the gates:** updates of
12 MB, new JVMs, four cores a site, separate disks, and a drain without users.

## Wrong guesses

- **Gating the steps would bound the disk's queue.** The first build gated pack building and chunk writes. The followers' copies, RocksDB's flushes
  (which the three nodes start at the same moment) and 2 MiB syncs still filled it. Only a gate at the sync itself worked.
- **The blobs of a backlog pass through Raft and RocksDB.** Most already moved to packs at the receiver. Of the primary's 5.6 GB of writes, 3.0 were
  the three copies, 1.3 repacks, and 1.4 logs and database, live load included.
- **Discards of deleted files stall the disk.** They did not.
- **Without pauses the drain is fastest.** It was slower, and lost leaders.

## Limits

- **The link cannot be filled at this latency on this machine.** 90% needs 340 MB/s for the three copies alone. Without any disk, 48% already kept the
  primary's processors 74% busy. The next gain is the 50 ms for a MB: plain TLS streams instead of gRPC for copies, and packs of 8 MiB that the sender builds,
  including its small files, which would also make the merges of received packs unnecessary. Neither was built.
- On a disk of its own, a live sync waits for one slice whatever the pause, so `storage.backgroundShare` could probably be far higher. That was not measured.
- A paused gate could drain a project more slowly than its users write. `OutboxTrend` then lifts the gate for commits. Nothing does so for the disk.
- Only writes count as users, so a node that serves only fetches drains at full speed.
- The files of snapshots and of live pushes pass no gate.
