# The rate of a drain

## Problem

A drain should fill 90% of 1 Gbit/s while push p99 stays within 1.25 times. It used 17 to 25%, and large pushes failed.
The last section has the method and the final figures. Both goals are still missed.

## The machines' limit

Plain TCP from a Python script filled the link. When it also copied each byte to the two other nodes and synced it, a 4-core node
was 37 to 57% busy: the network is a tunnel on the same cores, and the first write to a page of the cache is slow. Peak load
alone takes 35 to 50%. So on these machines, no design reaches the link's rate with idle processors left for users.

## Steps

Each row is one run. Rows marked ½ drained 10,000 and 250 updates instead of 25,000 and 500, so the start weighs more. Each row has
several changes, which were not measured alone. The p99 is that of pushes at the primary, in ms; connected, it was 40 to 108.

| Build | Small, Mbit/s and p99 | 12 MB, Mbit/s and p99 | One 300 MB push |
|---|---|---|---|
| f27a6de | 172, 131 | 252, 186 (½); three fetches failed | 13.4 s |
| cd5c13b | 180, 199 | 275, 105 for the last third | 8.1 s |
| The new receiver (e9c1d49) | 131, 170 | 189, 125 | 15.8 s |
| Faster recovery of the credit, combined writes, deferred repacks (½) | 230, 351 | 320, 252 | 14.5 s |
| Waiting for the copies, a low start under load, batches sized by rate (½) | 226, 229 | 458, 216 | 7.2 and 6.2 s |
| Growth limited by idle processors | 232, 142 | A push was refused in the cut | 6.9 and 5.9 s |
| Uploads wait for a slow node, on a newer Raft (dd481e7) | | 500, 120 | 9.0 s |

In f27a6de, a replicated small push cost the primary 19 ms of processor time, and the connected lag p99 was 191 ms. In later
runs of 80 pushes, that p99 ranged from 126 to 198 ms, against a goal of 145.

## Wrong guesses

- **Slow commits limit the large drain.** Counters for each signal showed 6 of those against 21 to 55 for busy processors. One
  half second above 80% cut the credit, which took twenty seconds to recover. The nodes averaged 65%.
- **Then let it grow faster.** It overshot every ten seconds, and each overshoot delayed pushes by 200 ms. Growth now shrinks with
  the idle share of the processors.
- **A delivery can follow its file at once.** That saved a round trip and doubled the time. It asked the other nodes for the file just
  before their last chunk, so they fetched all of it again.
- **A small window means a slow link.** A low credit also keeps the window small. The batches then fell below the size at which
  blobs move to a pack, which costs more for each byte.
- **Waiting twice as long as the majority is enough for the third node.** A node that lost a quarter of its processors to its host
  collected ever more concurrent downloads, fell 13 s behind and refused a push as "catching up". Uploads now wait up to
  `cluster.requestTimeout` longer for a healthy node. Only the benchmark covers this, and a slow host cannot be ordered.

In the last profile of a small drain, applying entries took 14% of the Java samples, users' requests 13%, storing files 8% and
repacking 5%. Nothing else stood out. The tunnel took another 0.6 cores.
A single file arrives at 50 to 60 MB/s with idle processors. The cause was not found.

## The last figures with the credit

`scripts/benchmark drain --cluster FILE --steps cpu,single,small,large`, at 70 pushes and 350 fetches a second.
The figures are from commit 0b4841b with default settings. Each site had three 4-core AMD EPYC virtual machines, 190 ms and
1 Gbit/s apart. Their network is a tunnel on their own processors, with 60,000-byte packets and TCP BBR, and their speed
varies by up to a factor of two. Each cell lists two runs. No push or fetch failed.

| | Connected | Draining 25,000 updates, 3 GB | Draining 500 updates, 6 GB |
|---|---|---|---|
| Rate, Mbit/s | | 265, 330 | 562, 526 |
| Push p99 at the primary, ms | 41, 44 | 140, 104 | 122, 105 |
| Push p99 at the replica, ms | 46, 66 | 175, 138 | 76, 63 |
| Lag p99 in a project without backlog, ms | 173, 168 | 215, 301 | 268, 214 |
| Lag p50 of a new branch in the busiest project, ms | 109, 106 | 269, 204 | 178, 198 |
| The slowest of those, one a second, ms | 129, 185 | 1814, 688 | 1021, 602 |

Lag is the time from the replica's answer until the primary advertises the push. The busiest project has a quarter of the backlog.

| Measure | Result |
|---|---|
| One push of 300 MB reaches the primary after | 7.5 and 7.3 s |
| Processor time for a small push at the replica, idle work included | 14 and 15 ms at the primary's three nodes, 30 and 31 ms at the replica's |
| Bytes that a primary node writes for each byte drained (one run) | 2.4 for small updates and 1.1 for large ones; 2.5 over both with the later repacks |

These are single runs of `--steps large,single --large-updates 250` on commit dd481e7:

| Condition | Drain, Mbit/s | Push p99 at the primary, ms | One push of 300 MB, s |
|---|---|---|---|
| The primary's disks are limited to 200 MiB/s | 419 | 121 | 7.0 |
| 0.1% of packets are lost | 451 | 140 | 7.1 |
| 1% of packets are lost | 506 | 154 | 7.1 |
