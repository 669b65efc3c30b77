# What a node spends on the size of its site

## Problem

[With two sites of 30 nodes](full-size.md), each site spent five cores without any load, and two to four times the CPU time of three nodes under the same load.

## Method

Local clusters on a 32-core machine that other work kept at a load of 60 to 200, so a wake-up cost about 250 µs. Nodes had `-Xmx384m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2`, and were started 1.2 s apart.
CPU time and context switches come from `/proc/PID/task/*/schedstat`, without the compiler, and the shares from async-profiler. **Compare the figures only with each other.**

## What grows

One run each, for the mean node.

| Installation | CPU ms a second | Context switches a second | Sockets |
|---|---|---|---|
| One site of 3, idle | 88 | 308 | |
| One site of 30, idle | 128 | 510 | |
| Two sites of 12, idle | 180 | 751 | 772 |
| The same after a cut | 195 | 808 | 1,017 |

| Calls that an idle node of 30 makes, counted from the code | A second | Now |
|---|---|---|
| Pings and Raft's heartbeats | 53 | 53 |
| Status of the catalog's voters | 18 | 6 |
| Reads of the catalog's log; probes of RPC ports; leaders and generations | 4; 7; 6 | The same |
| Heartbeats to a second site of 30; reports for the site's status | 15; 3 | The same |
| Keepalives to that site; after a first cut | 78; 126 | 13; 15 |
| Connections that it keeps to that site; after a first cut | 810; 1,290 | 390; 450 |

A cut of over 23 s drops all those connections. Each node then made 1,290 TLS handshakes and accepted as many, on the threads that carry proxied requests and the drain.

## Changes

Three alternating pairs of runs with two sites of 12 nodes, on the same data. Each cell has CPU ms and, below, context switches, for a node and a second.

| | Before | After |
|---|---|---|
| Idle | 180, 191, 187 | 161, 166, 168 |
| | 751, 760, 830 | 651, 719, 716 |
| The 20 s after a cut of 27 s | 265, 255, 237 | 202, 200, 222 |
| | 984, 1,012, 995 | 800, 730, 829 |
| Idle after that | 195, 170, 186 | 156, 164, 143 |
| | 808, 842, 832 | 688, 641, 729 |
| Sockets, before and after the cut | 772 to 788, and 1,017 to 1,030 | 499 to 503, and 617 to 621 |

With one site of 30, three such pairs gave 153, 140 and 146 ms before, and 130, 135 and 126 after. Context switches fell from 498–524 to 450–460.

The changes ran together, but each acts on its own threads.

| Change | Gain alone | Cost |
|---|---|---|
| A peer of over three nodes shares three nodes' worth of open bulk connections, and gets fewer handshakes and keepalives | gRPC's threads: 64–68 to 49–52 ms when idle, and 125–142 to 89–100 after the cut | The first large transfer to a node of a large site waits three round trips for further connections. After a long cut, the striped connections to 30 nodes are complete after 10 s instead of 6. One idle connection that fails silently is noticed after up to 48 s instead of 30. None of these was timed. |
| A node without a vote reads an idle catalog from the leader that its refreshes confirm, without polling the voters again | At 30 nodes, the threads of Raft's connections: 45–50 to 39–42 ms, and 173–182 to 142–146 context switches | None |
| A node sorts the latencies of all links only if its own could exceed the limit | At 30 nodes, the thread of the pings: 17 to 10.5 ms | None |

Sites of up to three nodes are unchanged. So are all pings, heartbeats, timeouts and the refresh that bounds a revocation's delay.

## Under load

50 pushes and 250 fetches a second over 200 projects, through the local load balancer, which does not route by project. One run, before the changes: 3 nodes used 2.2 cores, and 30 nodes 10.3.
Of those, 3.8 are the idle cost. Nine requests in ten were proxied: gRPC's threads alone had 1.7 cores, against 0.02 with three nodes. Each node also writes its positions to the witness five times a second, whatever its share of the load,
which took 0.25 cores in all. No other part of the profile grew with the nodes.

## Wrong guesses

- **That the idle cost is mostly the square of the nodes.** Within one site, a node of 30 costs only 1.5 times a node of three. Most of the five cores is 30 times a constant: about 50 periodic threads and 20 pings.
- **That 60 nodes, or 30, would start at once on one busy machine.** They did not within four minutes, and 60 exhausted the machine's 32,768 thread IDs. A call that times out closes its connection, so a starved site
  replaces its calls by handshakes. Started 1.2 s apart, 30 were ready after 43 s. Two sites of 30 were therefore not measured here.

## What stands in the way

- **Pings** are 53 of the remaining 76 calls within a site. Each peer is pinged only every 0.8 s already. Halving that would delay the news of a withdrawal, and the detection of a slow network from 6 to 13 s.
  Repeating an unanswered ping at once would keep failures quick, but would call a peer disconnected after a pause of 400 ms. Neither was built.
- **The constant cost:** 308 context switches a second on a node of three, of which no periodic task but the pings and the disk probe has over 11.
- **Proxying**, unless the load balancer [routes by project](../docs/replication.md#routing).
- Growth with the number of projects was not measured.
