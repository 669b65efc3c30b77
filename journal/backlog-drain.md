# Draining a backlog

## Problem

After a long cut the replica holds gigabytes, and the primary must take them in without slowing its
own users. Sending as fast as the link allows multiplied the primary's push p99 by 4 to 19.

## Method

```
scripts/benchmark backlog --nodes 1 --cores 3 --fetches-per-push 1 \
    --projects 100 --updates 10000 --megabytes 1200
```

Both sites and the load share one 8-core AMD EPYC virtual machine, 190 ms apart, with 70 pushes and 70
fetches a second at each. Three nodes a site on those cores were saturated before the drain began, so
each site has one node and one shard. The machines differ in speed, so compare within a run. The
connected phase comes first, while the JIT compiler is still at work, which flatters the ratios: p99
during the cut was about half of it.

## Credits against no credits

Three machines, each running both, at 200 Mbit/s. No push or fetch failed, and every ref history and
object was checked at both sites.

| | Unthrottled | Credits |
|---|---|---|
| Primary's push p99 connected, ms | 100, 52, 35 | 68, 60, 39 |
| Primary's push p99 draining, ms | 483, 340, 173 | 139, 105, 72 |
| Replica's push p99 connected, ms | 112, 52, 33 | 77, 52, 41 |
| Replica's push p99 draining, ms | 170, 97, 111 | 57, 74, 37 |
| Lag p99 in an idle project while draining, ms | 585, 561, 209 | 242, 354, 2,306 |
| Drain, s | 59, 58, 58 | 129, 90, 90 |
| Backlog rate, Mbit/s | 164, 172, 166 | 76, 106, 106 |

One run of each variant:

| Variant | Policy | Drain, s | Mbit/s | Primary's p99 connected and draining, ms |
|---|---|---|---|---|
| 27,000 records, 2.9 GB | Credits | 223 | 103 | 55, 101 |
| The same, with 512 KiB deliveries | Unthrottled | 140 | 170 | 64, 305 |
| Unlimited link | Credits | 110 | 87 | 105, 105 |
| Unlimited link | Unthrottled | 50 | 195 | 80, 601 |
| 5 live pushes a second | Credits | 62 | 152 | 73, 87 |
| 0.6 GB, unlimited link, one 60 MiB/s disk for both sites | Credits | 214 | 22 | 310, 2,896 |

The slow disk defeats the controller. The median stayed at 8 ms while both sites stalled for seconds,
probably behind compaction and writeback, which come long after the deliveries that cause them. The
receiver would need its disk's queue as a second signal. That variant has no unthrottled run.

The goals were 1.25 times the connected p99 and 90% of the link, and both are missed. With three cores
the primary is the bottleneck even at 200 Mbit/s, so the controller can only trade one for the other.
It keeps the latency because a cut has already lasted hours, and a user who waits can
[overtake the backlog](order-per-ref.md).

## Real packet loss

Two machines with one node each, 190 ms, 200 Mbit/s, MTU 1500 and loss in both directions, sending
400 MB packs. Each figure is one 20-second sample of `legate_stream_sent_bytes_total`, in Mbit/s.

| Loss | CUBIC, 1 connection | CUBIC, 4 | CUBIC, 16 | BBR, 4 |
|---|---|---|---|---|
| 0.1% | 3.8 | 9.9 | 32 | 172 |
| 1% | 0.6 | 2.7 | 9.3 | 83 |

The rate grows with the connections, and two sites of three nodes have 36 in each direction by default. The
kernel's congestion control matters far more. The sender never took the lossy link for down.

## Wrong guesses

| Guess | What happened | Change, and its effect alone |
|---|---|---|
| A window of credit × (round trip + 150 ms) is enough. | It held five chunks, so most of 16 connections idled. | At least one chunk per connection: 3.7 to 9.0 Mbit/s at 1% loss. |
| The same. | Under loss a chunk takes three round trips. The sender never reached its credit, so the credit never grew. | Allow a second more unless heartbeats show a queue in the link: 18 to 83 Mbit/s with BBR at 1%. |
| The last second's rate bounds the credit. | Replies come in bursts, and each slow second cut the credit to its floor. | The best of five seconds: 35 to 70 Mbit/s on the unlimited link, on different machines. |
| The minimum round trip of several minutes is the base. | The benchmark starts at 10 ms, so 190 ms looked like a permanent queue. A route change would do the same. | The base follows heartbeats while the sender is idle: 46 to 92 Mbit/s. |
| A project that a user waits on has strict priority. | An idle project with one record left over from the cut waited 50 s behind it. | Urgent projects share half of the rate. The worst of three runs fell to 2.3 s. |
| Live writes suffer because they queue behind large commits. | With deliveries of 64 records and 512 KiB, the primary's p99 rose 1.9, 2.5 and 1.9 times. | 24 records and 256 KiB: 2.1, 1.8 and 1.9 times, which is within the noise. |
| The drain's cost is in applying records. | Two thirds of the primary's Java CPU samples were delta searches in incompressible blobs, by the repacker. | The repacker skips those, and has a CPU budget. |

## Finding the other half of the link

The same command, with `--git-rate 0` except in the first row. The benchmark now warms the servers up,
so the connected p99 is 20 to 50 ms and the ratios are stricter than above. Each pair ran on one
machine, whose speed also changed between runs.

| Change | Mbit/s before | After | Primary's p99 before, ms | After |
|---|---|---|---|---|
| Do not send the peer's records back | 89, 62 | 80, 116 | 106, 130 | 127, 108 |
| Count slow writes against the earlier p99, instead of the p90 of half a second | 143, 138, 119, 141 | 149, 136, 112, 164 | 84, 90, 97, 72 | 92, 91, 146, 90 |
| Commit one delivery at a time | 133, 179, 133 | 182, 180, 164 | 85, 48, 93 | 48, 77, 93 |
| Grow slowly after congestion | 169 | 155 | 84 | 66 |
| The same, on an unlimited link | 137 | 221 | 93 | 74 |
| Keep bursts out of the baseline (three nodes on three cores, 60 Mbit/s, two machines) | 57 | 57 | 370 | 236 |
| `-Xms1g -XX:G1HeapRegionSize=4m`, as an experiment | 158, 161 | 164, 176 | 69, 69 | 43, 59 |

**The link was full, but a fifth of it was an echo.** The replica sent 1,483 MB for a backlog of 1,216.
We suspected retries, and the debug log had none. The excess equalled the primary's own backlog: a
running stream compared the log with what it had sent, and so returned every record that arrived from
the peer meanwhile. It now sends 1% more than the backlog.

**The slow pushes came in bursts** of 20 to 70, often after a collection. The deliveries that had piled
up entered the log together, which no limit on the average rate prevents. `BacklogGate` does.

The new detector gained nothing on this load. It stays because it reacts in proportion to a stall, where
the old one took a stall of seconds for one slow interval. The credits of a site's nodes were also
averaged, so two idle nodes hid a congested one; the mean is now harmonic. Two changes were not
measured alone: reading each payload less often, and sending the smallest request first. The second
answers a lag of 2 s, in three runs, in a project that probably had one record left over from the cut.

With all changes, two runs gave 165 and 92 Mbit/s, a p99 of 64 ms in both against 21 and 16 ms connected,
and a lag p99 below 200 ms. So the slower drain bought no latency. Its low baseline probably made
ordinary pauses count as congestion, from which the credit now recovers slowly.

Both goals are still missed on three cores a site. While draining, the primary uses 1.6 of them, and the
profile is flat: repacking 11%, flushes and compactions 12%, applying 11%, the JIT compiler 10%, gRPC 9%
and the collector 8%, whose pauses alone fill 3.5% of the time. Most bytes arrive as inline objects, which
are written to the Raft log, twice to the database and then to a pack. Sending a backlog as packs would
avoid that, and was not tried.

In one run of about thirty, the urgent push and the merge took 10.9 s instead of 1 s. The cause was not
found; the time matches a wait for the primary's whole backlog.

## A slow disk

Both sites on one disk of 60 MiB/s, with `--updates 4000 --megabytes 480 --megabits 0 --duration 20s`.
Credits alone cannot help: one flush of a memtable occupies such a disk for half a second, at any
delivery rate. `DiskPacer` times a small sync while background writes run, and limits RocksDB's and the
repacker's rate by it. A database that then falls behind lowers the credit.

| | Primary's p99 while draining, ms | Mbit/s |
|---|---|---|
| No pacing | 997, 1,253 | 18, 41 |
| Pacing | 228, 533 | 44, 54 |
| Pacing, and no second sync of a received file's directories (not kept) | 245, 1,530 | 50, 47 |
| An ordinary disk at 200 Mbit/s, no pacing | 71, 84 | 161, 169 |
| The same with pacing | 66, 84 | 169, 166 |

It helped in three runs of four. The pacer learns the disk's rate only by exceeding it, and it gives way
when RocksDB is about to stall.

## Three nodes a site

The tuning above used one node a site. The first full-size run with three had a draining p99 of 2.5 to 5 s, at 70% of the
link, with six nodes on one disk of a busy host. We suspected the disk pacer, RocksDB's delayed write rate and the credits,
and changed none of them. `/proc/diskstats` showed that a backlog of 23 MB/s caused 350 to 750 MB/s of writes.

**Blob collection was quadratic.** RocksDB copies the oldest quarter of all blob files in every compaction, live or not, and
a backlog's payloads are all live. Collection now runs only while more than half of the blob bytes are garbage.

That change alone (1e16cb5), in three alternating runs of `store --projects 50 --binary-bytes 120000 --rate 400 --pushes 8000`:

| For each push of the second round | Before | After |
|---|---|---|
| Written, KB | 1,118, 1,092, 1,088 | 756, 739, 770 |
| CPU time of flushes and compactions, µs | 1,833, 1,811, 2,141 | 814, 830, 1,131 |

`backlog --cores 9 --duration 25s`, in three alternating runs. The second build also has a day's other changes.

| | f4ef168 | f82f039 |
|---|---|---|
| Drain, Mbit/s | 132, 136, 92 | 180, 185, 187 |
| Primary's p99 while draining, ms | 110, 253, 192 | 49, 49, 105 |
| Replica's p99 while draining, ms | 73, 180, 181 | 57, 45, 103 |
| Urgent push, s | 1.0, 52.9, 0.8 | 1.0, 1.0, 1.2 |
| Merge, s | 1.0, 52.9, 1.1 | 1.2, 1.2, 1.4 |
| Written in the whole run, GB | 175, 178, 184 | 139, 137, 139 |

The p99 of seconds did not recur on the old build, so it is unproven that this was its cause. The wait of 53 s is probably the
unexplained one above, and nothing shows that it is gone.

**A lower limit for inline packs was rejected** (e38a729, removed in 12a549a). An inline byte is written twice each to the
Raft log, the write-ahead log and blob files; a byte in a file is written once. With 128 KiB instead of 512, one half-size
run wrote 42 GB instead of 59. But on a saturated machine the median push of 300 KB took 209 and 351 ms instead of 82 and 86,
and a forward gained a round trip. Pushes matter more than drains.

**Files in flight** (8e421b6) came from that experiment. A live delivery waited a round trip for its files, and so did every
later record of its project. It now follows files of up to 1 MiB at once, and the receiver waits.

That change alone cut the median lag of an 800 KB push from 325, 317 and 320 ms to 124, 124 and 125, in alternating runs of
`replication --nodes 1 --probe-bytes 800000` with little other load.

That change cost two bugs. The first version ignored a failed transfer. Its fix completed the delivery's future
exceptionally, and `CompletableFuture.runAsync` skips a task whose future is already complete, so the task never returned its
permit. After a power loss of the primary, one node sent no backlog until it was restarted. The history checker found it on
separate machines; `PipelinedFilesTest` now reproduces it. So does a five-minute run of the checker with disk and link faults
and `federation.bulkConnections=1`: a node of the old build had 15 streams waiting and none sending, and the fixed build passed.

Smaller preallocation of Raft segments gains nothing: a synced append of 3 KB took 75 to 91 µs of CPU time with 64 KiB to 1 MiB,
and twice that with none.
