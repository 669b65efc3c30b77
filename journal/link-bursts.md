# Bursts on the link

## Problem

After [the new transport](link-transport.md), a push of 300 MB took 4.3 to 7 s where the link needs 2.6, and a link that is up for 3 s in 13 carried 17%. The goals are 3.5 s and 50%. We blamed a window that grows past the link's capacity.

## Method

`scripts/benchmark link --packets --congestion-control cubic`, with one node a site on three cores of a busy machine. A temporary build logged the window every 100 ms, beside the device's counters and `ss -ti`.

## One large push

The link was full for most of a transfer. The time went into its start and its tail: the last 8 MB of one push took 1.3 s.

All 16 connections stayed in BBR's startup phase, with its pacing gain of 2.89, because each often runs out of data. Replies free the window in batches, so all connections burst at once, at up to three times the link's rate.
The bottleneck then dropped whole chunks: about 340 consecutive packets on many connections at the same moment. TCP retransmits such a tail from a window of four or five packets, which takes seven round trips, and every later chunk of the file waits for it.

The variants took turns on one cluster. All of them already omit the round trip in which a new record's file asked for an offset to resume at; that was not measured alone.

| Variant | Two pushes, s |
|---|---|
| As before | 4.32, 3.69 |
| A: restart BBR only after two idle seconds | 4.31, 4.14 |
| A, and B: after a pause, the window starts at 8 MiB instead of 1 | 3.92, 3.96 |
| A, B, and `SO_MAX_PACING_RATE` of 11 MB/s for each connection | 3.35, 3.22 |
| The same with 8.5 MB/s | 3.17, 3.22 |

A was dropped. B is kept, bounded by what the link last carried in 100 ms, so that a slow link still starts at 1 MiB. The pacing limit is 2 MiB for each minimum round trip, which is the 11 MB/s at 190 ms. The send buffer had
limited a connection to about 2.5 MB a round trip anyway, so it costs a sixth of one connection's rate. It removes the bursts only where the busy connections add up to little more than the link: not on a much slower link, nor in a drain between many nodes.

A limit on the bytes in transit from the kernel's round-trip times, which we had planned, was not built. It would yield to any other traffic that keeps a queue in the link.

## Flapping

| Variant, one run each | % in cycles 1 to 5 |
|---|---|
| As before, on a busier machine | 0, 1, 10, 16 |
| Replies count as delayed by their start time, instead of by their bytes (kept) | 0, 0, 26, 18, 24 |
| Also shrink the window at twice the least latency, for 30 s after a cut | 0, 3, 12, 20, 8, and 41 in a sixth |

Counting bytes had frozen the window for a whole cycle, and let the last delayed replies shrink it. The third row is in "Shrink the window of a flapping link", and the next commit removes it.

**The limit.** In the second row's fifth cycle, the link carried about 260 MB of its 375, and the primary confirmed 91. Half a second passes before a probe notices the link's return. The 89 MB that were in flight are then sent again on the idle pool,
also those that had arrived out of order, while the old connections retransmit what their sockets hold. So a cut wastes up to twice the window. But a window of 25 MB left the link idle for half of the time, because a delivery takes two to five round trips.
The first two cycles go to handshakes and the slow start of each pool, so a mean of five cycles needs over 80% in the other three. That takes a transport that can discard its send buffer and keep its rate, and a receiver that keeps chunks out of order.

## With three nodes a site

One run of each on a quiet 32-core machine, with "Limit the bursts of pooled connections, and start a large push sooner", which still counts the bytes of delayed replies. **They did not run alternately with 19c51aa9,** whose figures are those of [the earlier runs](link-transport.md#against-19c51aa9).

| Measure | 19c51aa9 | Before | Now | Goal |
|---|---|---|---|---|
| First push of 300 MB, s | 9.1 to 10.6 | 5.3 to 7.0 | 4.7 | 3.5 |
| Later pushes | 8.0 to 9.1 | 4.3 to 4.5 | 3.1, 3.5 | 3.5 |
| Lag of a small push, p99 ms | 183 to 214 | 139 to 357 | 126 | 145 |
| Drain with 1% loss, % | 0.2 to 0.6 | 40 to 59 | 69 | 60 |
| Flapping, % over five cycles | 0.1 to 0.2 | 17 | 20 | 50 |

Most earlier runs shared their machine, and counted only a drain's first 20 s, of which three go to the slow start. The new one drained all of 3 GB. So the table overstates the gain in lag and under loss.
The first push meets cold connections, on which plain TCP needs 3.9 s.

Live records wait 10 ms for each other again instead of 20, because [the longer wait](backlog-packs.md#live-records) had no measured gain.
