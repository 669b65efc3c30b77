# Making bytes cross the link

## Problem

On [real packets](packet-link.md), at 190 ms and 1 Gbit/s, a drain with 1% loss used under 1% of the link on a host with CUBIC. A link that was up for 3 s in 13 carried
0.2%, one push of 300 MB took 9 to 12 s, and a forwarded push of 100 KB over five round trips. The targets were 60%, 50% and 3.5 s.

## A fault of the benchmark

The benchmarks set up their cluster at a round trip of 0 to 10 ms. Linux remembers a connection's minimum for five minutes, and BBR sizes its window from it. My first build, which restarts BBR,
therefore took 242 s for 150 MB, with windows of eight packets. I first suspected the backlog's credit; `ss -ti` showed the cause. The packet link's delay is now constant. A real
route can lengthen too, so a connection whose minimum is outdated is not restarted. Earlier figures on packets include up to ten seconds of this effect after each change of the delay.

## Trials with plain TCP

A script sent 300 MB with BBR over the packet link, one run each on a shared machine. The link alone needs 2.6 s.

| Connections | Seconds |
|---|---|
| New: 10, 32, 64 | 3.9, 3.9, 3.4 |
| Used before, with no limit on the bytes in flight | 2.9 to 3.6; the bottleneck's buffer overflows |
| The same with about 1.2 times the link's capacity in flight | 2.7 to 3.0 |
| After sharing the link with five times as many: 16, 32 | 3.2, 3.4 |
| The same, with BBR restarted by selecting Reno and then BBR | 2.7, 2.8 |
| 32 with 1% loss: new, used | 4.4, 3.1 |

So no TCP design meets 3.5 s on cold connections with room to store the file. A larger `initcwnd` on the route gained 0.3 s, too little to ask of operators.

| Flapping, % of the link while it is up | Each cycle |
|---|---|
| 32 kept connections | 0, 0: the retransmission timer has backed off |
| 16 with `TCP_RTO_MAX_MS` of 1 s | 12, 44, 0, 36 |
| 96 with it | 56, 65, 52, 72 |

The cycles with 0% were the surprise. The first retransmission after a cut brings an acknowledgement of old data, so Linux judges the timeout spurious, and counts the lost
tail as in flight again. With no new data to send, it waits another second, and then starts from one packet.

## Design

| Part | Why |
|---|---|
| BBR is selected after connecting, once a connection has over 8 KiB in transit | Connecting applies the route's algorithm. BBR paces a new connection at about 220 KB/s, which would delay small records, and it pauses busy connections, which would hurt Raft. |
| BBR restarts on an idle connection | See above. |
| A request takes the connection with the fewest bytes in transit | The server sends its headers on arrival, so a slow handler does not look like a slow connection. |
| Live requests are striped over eight connections, and a transfer's first 1.5 MB over all bulk ones | Each connection has its own initial window. Four whole chunks on four cold connections took five round trips before the window could grow. |
| A short cut suspends the connections | Probes at staggered times notice its end, and background requests are sent again on a pool that was idle. |
| A received file is hashed as it arrives | The last chunk waited while each node read the whole file. |

A transport over UDP could resume at the known rate at once. It needs its own encryption, congestion control and port, and was not built. Neither were plain TLS streams instead of gRPC:
with one core for each site, a transfer ran at 700 to 950 Mbit/s including hashing and writing, so the processors did not limit any of these targets. Chunks stay unary calls, because
each is a unit of retry and of balancing. A cancelled call now frees its chunk and ends its second hop, which also inherits its deadline.

## Flapping, step by step

One node a site on one core each, one run each, starting without connections. The figure is the share of the link that the primary confirmed.

| Build | % |
|---|---|
| Keep the connections, and let the calls in flight finish | Next to nothing in three cycles |
| Also queue padding as new data ("Stripe the start of a transfer, and pad suspended connections") | 5.5 over four cycles; only the fourth reached the link's rate |
| Probes and an idle pool instead of padding ("Resume a backlog on idle connections after a short cut") | 0.2, 2, 17, 36 and 54 in cycles 1 to 5 |

The first cycle spends two seconds on handshakes, and the next two on TCP's slow start, once for each pool. With three nodes a site on one core, every node noticed the link's return within about half a
second, but only 1% was delivered. A steady link carried 2.6% there, so that run says nothing about the rate.

## Against 19c51aa9

Three nodes a site, a route with CUBIC, three alternating runs on a quiet 32-core machine. To save time I ran four scenarios at once on it, which was a mistake: they disturbed each
other, so the latencies are too high, and some scenarios ran into my time limit. Those are one run of the old build's latencies and flapping, and **all three of the new build's flapping**.

| Measure | 19c51aa9 | This design |
|---|---|---|
| Drain with 1% loss, % of the link in its first 20 s | 0.2, 0.3, 0.6 | 51, 49, 59 |
| First push of 300 MB, s | 9.1, 10.6 | 5.3, 5.4, 7.0 |
| Second push of 300 MB, s | 9.1, 8.0 | 4.3, 4.5, 4.5 |
| Forwarded push of 2 KB, p50 ms | 269, 312 | 333, 328, 318 |
| Forwarded push of 100 KB | 1,370, 1,382 | 430, 469, 415 |
| Forwarded push of 1 MB | 1,601, 1,407 | 1,267, 1,291, 718 |
| Lag of 100 KB, p50 ms | 645, 501 | 141, 143, 143 |
| Lag of 1 MB | 932, 942 | 458, 204, 258 |
| Lag of a small push, p50 and p99 ms | 110 and 183, 114 and 214 | 124 and 293, 115 and 139, 118 and 357 |
| Flapping, % over five cycles | 0.1, 0.2 | Not measured |

The new build also has the drain without credits. Each row below is one run under the same disturbance, so only the large differences mean anything.

| Without this one change | Result |
|---|---|
| Restarting BBR | Three pushes of 300 MB: 7.2, 7.4 and 5.3 s |
| Striping a transfer's start | 9.8, 8.0 and 5.3 s |
| Hashing on arrival | 8.1, 5.9 and 5.2 s |
| The idle pool | Flapping: 0.1, 5, 4 and 6% in cycles 1 to 4 |

A window that grows eightfold instead of fourfold (5.8, 4.7 and 6.4 s) and 20 bulk connections (6.0, 7.5 and 4.8 s) showed no gain, and were not kept. BBR and the striping of live requests were not
measured alone.

## What remains

All three targets are missed. For one large push, the window grows past the link's capacity, because heartbeats show a queue only beyond 100 ms, and the trace of the rate has the dips of the plain
trial without a limit. A limit from the kernel's round-trip times is the next step; plain TCP gained 0.7 s from it.
