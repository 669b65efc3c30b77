# Bursts and cold code in a drain

**The changes below are reverted,** because live pushes come before the drain's rate. "Drain a backlog faster and in smaller bursts" has them, and "Revert the drain's new limits" removes them, so `BackgroundShare` is back.
[On 60 machines](push-tail.md#after) they left the drain's rate as it was.

## Problem

At peak load [a drain](drain-at-light-load.md) used 30% of the link and doubled a stock push's p99. The goals are 90% and 1.5 times. Nobody had measured which gate binds, or looked at a drain second by second.

## Method

[The manual's command](../docs/sites.md#measured-drain) with 6,000 to 8,000 updates of 120 KB, on a 32-core VM that ran nothing else. A temporary build of d84cf0b3 read each constant from a file, and counted each gate's steps.
A script read `/proc` and the collector's log. Before the runs we wrote to 96 GB of the VM's memory once, because the first run without that waited 284 s for its host.

**Each row below is one run,** and the rows of different groups ran on different VMs. Latencies are the p99 of stock Git in ms, which was 54 to 91 while connected. In the runs marked \*, the host withheld two processors or more.

## What the drain waited for

With a constant share of 0.2, the `disk` gate was closed for 67 to 77% of the time, `commit` for 40 to 44%, and `packing` for 7%. A sync of 256 KiB took 1.5 ms and one of 1 MiB 2.5, so the pause was mostly a multiple of a fixed cost.
With updates of 14 KB, `commit` was the busiest.

The senders knew nothing of that. Their windows grew until replies took two seconds, and then collapsed:

| Second of the drain | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| MB on the link, both directions | 2 | 16 | 77 | 133 | 174 | 93 | 60 | 36 | 19 | 32 | 20 | 38 | 98 |
| The primary's busy cores, of 12 | 3.4 | 6.7 | 11.0 | 10.7 | 10.5 | 10.3 | 9.7 | 8.0 | 7.0 | 9.2 | 6.8 | 6.8 | 6.9 |
| Of those, the compilers | 0.8 | 1.5 | 2.3 | 2.2 | 2.2 | 3.0 | 2.8 | 1.4 | 1.9 | 2.6 | 1.2 | 1.2 | 1.0 |
| Its slowest light push, ms | 23 | 119 | 159 | 281 | 86 | 118 | 205 | 61 | 80 | 30 | 40 | 29 | 65 |

The bytes of a burst waited in the heap. Collections then stopped each node for 8 to 21 ms a second, against 2 to 3 while connected.

## What a slow push waited for

1. **Processors, in the first eight to ten seconds.** Every variant kept 10 to 11 of the 12 cores busy then. The slow pushes had their time in barriers and in applying, and little in the log's sync. A compilation log of one node showed
   about 550 newly compiled methods and 37 discarded ones in the first four seconds, most often Netty's among those.
2. **The shared disk, later.** In second and third drains of one cluster, the log's sync took 50 to 240 ms of the slowest pushes. Six nodes wrote 180 to 380 MB/s to one disk, the repacks of earlier drains included.
3. **Collections,** with 15 to 50 ms. The longest pause was usually a remark of 40 to 90 ms. Humongous packs at the sender and the growth of the code cache start those cycles.

## Changes

| Group | Variant | Link | Primary | Replica | Paused ms a second, primary |
|---|---|---|---|---|---|
| 1 | As before, with the rising share\* | 21% | 224 | 241 | 8 |
| 1 | A constant share, second drain | 26% | 84 | 93 | 8 |
| 1 | No pauses, third drain | 36% | 181 | 167 | 20 |
| 2 | A constant share, and A | 30% | 135 | 111 | 12 |
| 2 | Also a budget of 24 MiB, and deliveries of 2 MiB | 38% | 162 | 107 | 6 |
| 2 | Instead B, C, and a share of 0.3 for commits | 47% | 104 | 101 | 6 |
| 3 | B, C and D | 41% | 158 | 161 | 9 |
| 3 | B and C, with the rising share | 26% | 159 | 150 | 8 |
| 3 | B, C, D and a ramp | 35% | 131 | 116 | 6 |
| 3 | The same and A | 46% | 139 | 143 | 8 |
| 3 | B, C, D and a ramp that falls above 72% utilization | 24% | 97 | 95 | 5 |

These are kept:

- **A.** A backlog postpones a repack whatever the hot tier's size in bytes, and the apply thread checks a shared pack once for each write. Without A a sync of 1 MiB took 3.3 to 5.5 ms in four runs, and with it 2.4 and 2.6. The two parts were not measured alone.
- **B.** A node with users issues 40 MiB instead of 128, and a delivery has 4 MiB instead of 8. No sender is reduced below 8 MiB, so nothing changes with 16 senders or more.
- **C.** A backlog is synced in slices of 1 MiB. Other repacks keep 256 KiB.
- **D.** Commits get a share of 0.4. A commit's step is mostly a wait for other nodes.

**`BackgroundShare` is deleted.** It was slower than a constant share in both groups, and its p99 no lower. At peak load utilization is above its limit of 50% for most of a drain. It was not compared at light load.

## Before and after

"Drain a backlog faster and in smaller bursts" and its parent ran alternately, with 20,000 updates and 2,400 MB. No request failed, and both sites had each update once and in order. Latencies are p99 in ms, connected / draining.

| Three runs each | Before | After |
|---|---|---|
| Drain, s | 70, 68, 69 | 47, 48, 46 |
| Share of the link, % | 28, 28, 28 | 40, 41, 41 |
| Stock push at the primary | 93 / 196, 63 / 165, 62 / 106 | 54 / 178, 55 / 292, 64 / 138 |
| The same at the replica | 119 / 180, 59 / 152, 66 / 102 | 62 / 145, 61 / 288, 62 / 168 |
| Light push at the primary | 44 / 191, 26 / 108, 31 / 83 | 27 / 130, 25 / 228, 25 / 108 |
| Lag of a project without backlog, draining | 259, 590, 260 | 400, 540, 300 |
| Written by the replica's repacks, GB | 3.9, 3.9, 4.1 | 2.3, 2.5, 2.9 |
| The primary's nodes, % busy | 53 to 59 | 58 to 67 |
| Leaderships gained or lost, both sites | 0, 4, 0 | 0, 2, 4 |

**The drain is 1.46 times as fast, but the p99 did not improve, and is probably worse:** it was higher in two pairs of three, and its medians rose by 8 and 11% for stock Git and by 20% for the light client. The single short runs above had promised a gain in both.
In the last run the replica had pushes of 1.1 s in two seconds, and two changes of leaders. That was not diagnosed. The metric counts each change twice, so the earlier "6 to 16" were 3 to 8 changes.

## Wrong guesses

- **A ramp of the shares over ten seconds would spare the cold start.** It did not lower the processors' load in those seconds, in which the many small projects and the opposite direction drain, and no gate binds.
- **Feedback from utilization would keep the rate.** It gave the lowest p99 of its group, 1.6 times, at half the rate. The compilers alone keep it at its floor for ten seconds.
- **ZGC would remove the pauses.** Without pauses of the gates, and with huge pages, it reached 56% of the link. But safepoints took up to 270 ms, the p99 was 375, and fetches were refused.
- **`MaxGCPauseMillis=10` without class unloading.** Pauses grew to 35 ms a second, and the longest was still 50.
- **Shrinking the window at 800 ms instead of 2 s** showed no gain, and a lossy link needs the longer limit.
- **Slices of 4 MiB** without pauses were slower than those of 256 KiB (44 and 54%), and the log's sync rose to 127 ms of the slowest pushes.
- **A delivery's message keeps its payloads' blobs alive.** Rows are parsed without aliasing, so it does not. The runs with A include a needless copy of the message.
- **`PackCollector` should wait for the drain.** It reads every payload of a backlog, which was 6% of a sender's profile. But no run lasted long enough to show a gain, and a backlog can last for hours, so that is not kept.

## What stands in the way

| Miss | Cause | Measurement |
|---|---|---|
| The p99 is 2.1 to 5.3 times, not 1.5 | The first 10 to 20 s, in which the code is cold and both directions drain | 10 to 11 of 12 cores are busy for eight seconds, 2 to 3 of them in the compilers. Two later drains of warm JVMs with the earlier constants had 1.0 to 1.4 times. Other later drains had up to 5 times, in the log's sync. |
| 41% of the link, not 90% | The gates, and behind them the processors and the one disk | Without pauses the drain reached 36% with G1 and 56% with ZGC, at 370 to 385 MB/s on the disk. 90% needs 400 MB/s for the three copies of both directions alone. |

Next: a lower scheduling priority for the compiler's threads, and a higher `SweeperThreshold` against the code cache's remarks. Both were prepared and not run. If the p99 matters more than the rate, the feedback from utilization is the only variant that lowered it, in one run.

**Not measured with these changes:** updates of 14 KB and of 12 MB, restarted JVMs, light load, loss with users, and separate machines. With the earlier constants, 6,000 updates of 14 KB took 9 s at a commit share of 0.2 and, on a disturbed host, of 0.5.
Nothing was done about the last senders of [a large site](full-size.md#third-run), which get the same window whatever their backlog.
