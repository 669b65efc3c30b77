# The slowest pushes at full size

## Question

At two sites of 30 nodes, [a push's p99](full-size.md#third-run) is over twice its limit, while no resource is near its own. What do the slowest 1% wait for? Does the balancing of leaders and shards cause the tail that it should
remove? One machine cannot answer that: it does not hold 60 nodes with 5,000 fetches a second, and its nodes share their processors and their disk.

The second run asks whether keeping requests away from stalling nodes lowers the p99 on real hosts, whose stalls one machine can only imitate. The third repeats the first with all changes.

## Method

As in [the earlier runs](full-size.md#method): 60 four-core VMs, 50,000 users, 140,000 projects, 190 ms and 1 Gbit/s. Each site takes 200 pushes and 180 comments a second, and Bangalore 5,000 fetches. What differs:

- Each of the six load generators has an HAProxy with the example's routing and readiness checks, without TLS. The earlier runs sent requests to random nodes.
- Stock Git also pushes to `CannedServer` on its own machine (`--canned-url`), in the same seconds. **The limit** is that time plus 11 ms, for three requests, a barrier, a commit and a sync. Canned replies from one of the 60 machines,
  which need only the three requests, took 7 to 14 ms longer than the local ones at the median, so this limit is if anything too low.
- HAProxy logs each request of a push. Flight Recorder times 21 methods of its path, collections and monitors on every node. A real-time thread on each processor sleeps for 5 ms and logs when it wakes over 5 ms late,
  which only the host can cause. Clocks are aligned by round trips, to about 1 ms.

The data is 5 GB, not 80 TB. The machines share no file system, so each node has its own witness, which is therefore as fast as a local disk. Their network is a tunnel on their own cores, and their speeds differ by up to a factor of two.

## Before

`d84cf0b3`, one run. Times of stock Git are in ms. The machines' columns have the median machine's shares of computing, stolen and busy disk time, and its Mbit/s.

| Phase | Limit: p50, p99 | Bangalore: p50, p90, p99 | Frankfurt | Pushes at each | Bangalore's machines | Frankfurt's |
|---|---|---|---|---|---|---|
| Connected, 117 s | 36, 66 | 46, 68, 127 | 43, 59, 102 | 1,800 | 36%, 8%, 5%; 33 | 24%, 4%, 4%; 13 |
| Cut, while 25,000 more pushes bring 3 GB in 25 to 30 s | 31, 40 | 53, 119, 206 | 40, 63, 118 | 360 | 62%, 6%, 12%; 129 | 20%, 5%, 3%; 9 |
| The rest of the cut, 52 s | 33, 42 | 40, 54, 110 | 41, 74, 158 | 800 | 33%, 7%, 4%; 36 | 18%, 4%, 2%; 9 |
| The first 42 s of the drain | 39, 61 | 55, 98, 272 | 51, 73, 138 | 620 | 47%, 7%, 6%; 69 | 38%, 5%, 6%; 57 |
| 2,200 pushes a second at Bangalore, 40 s | 42, 83 | 62, 98, 170 | 54, 86, 123 | 600 | 57%, 5%, 10%; 61 | 36%, 3%, 9%; 24 |

The drain of 55,000 records and 3.1 GB needs 25 s on the link. Half of the senders ended after 36 s, 90% after 45 s, and the last after 59 s; it had the largest backlog, 227 MB against a median of 98.
While connected, some thread waited for a processor 19% of the time at Bangalore, and for the disk 3%. Collections took 0.3%. No push failed, and both sites had every acknowledged one. Up to 1.2% of the fetches were refused, in the cut's first 25 s.

### What the slowest 1% waited for

Of the 75,000 requests of pushes while connected, without those that met a pause of the client's machine, the slowest 1% at each site and of each kind. A cause counts if it covers a third of the request, in this order.

| Cause | Bangalore | Frankfurt |
|---|---|---|
| A shard's leader changed on the serving node, within 100 ms | 2% | 3% |
| The host had stopped a processor of the serving node | 38% | 40% |
| A collection | 3% | 3% |
| A sync of the serving node's log | 36% | 25% |
| The serving node's apply thread | 2% | 3% |
| Proxying, a barrier or a commit, and so perhaps another node | 17% | 21% |
| Anything else | 1% | 5% |

- **Balancing does not cause the tail.** Leaders changed 28 and 35 times in those two minutes, and that explains 3% of it.
- **Three quarters of it is the serving node's own stall,** and few nodes have most of that at any time. Raft hides a slow follower, but nothing hid a slow leader. With 2,200 pushes a second, one node had 813 of the 880 slowest.
- [Withdrawal](slow-nodes.md) misses these nodes, because it compares the *median* of four probes a second, and because it raises its limit after each short episode.

## Avoiding a node that stalls

A node measures the share of time in which a write of its Raft logs is overdue. That covers a slow disk and a withheld processor alike, and reads no counter of the operating system. [The manual](../docs/replication.md#nodes-that-stall) has the rule.

We chose its constants by replaying the first run: each variant was given the recorded syncs, and the requests of the nodes that it would have avoided 0.6 s earlier were left out. That ignores the cost of moving them.

| Signal, its limit, and the most nodes of 30 | Requests moved | p99 of a request at Bangalore | At Frankfurt |
|---|---|---|---|
| None | | 63 | 38 |
| Stolen time over 3 s, 20%, any number | 8 to 16% | 27 | 23 |
| Stalls with a decay of 10 s, 1%, four | 7 to 9% | 42 | 27 |
| Stalls with a decay of 2 s, 8%, four | 5 to 6% | 38 | 27 |
| Stalls with a decay of 2 s, 2%, four | 8 to 9% | 35 | 24 |
| **Stalls with a decay of 2 s, 2%, six** | 11 to 13% | 29 | 23 |

### The second run

Other machines, without the idle projects, and stock Git in 32 projects. A switch in the running nodes, which is not committed, alternated the variants every 50 s; the first 12 s of each are left out. Each p99 is of about 760 pushes, and the
client's own of 200.

| Variant | The client alone, p99 | Bangalore, p50 / p99 | Frankfurt |
|---|---|---|---|
| Without | 37, 51, 60 | 47 / 219, 49 / 272, 53 / 183 | 46 / 99, 47 / 150, 48 / 112 |
| **Avoiding** | 34, 43, 36 | 46 / 98, 47 / 79, 45 / 89 | 43 / 68, 47 / 104, 45 / 75 |
| Avoiding, and a leader's barrier asks both followers | 102, 36, 200 | 55 / 154, 50 / 119, 71 / 335 | 53 / 142, 47 / 93, 65 / 290 |
| With 2,200 pushes a second: without | 75, 53 | 76 / 354, 57 / 448 | 63 / 196, 50 / 140 |
| With 2,200 pushes a second: avoiding | 59, 57 | 75 / 338, 66 / 226 | 54 / 121, 50 / 95 |

- The client's machine was disturbed in two rounds of the third row. Timed at HAProxy and without such pauses, a request's p99 in the first two rounds was 38 and 31 with both followers, 31 and 27 with one, and 87 and 37 without avoiding. **Asking both followers gained nothing,** and was dropped.
- The light client, which writes 2,000 projects, gained less: its p99 over all rounds went from 188 to 103 at Bangalore, and from 106 to 101 at Frankfurt. Its machines were disturbed more, and its first round was worse with avoiding (183 and 193, against 162 and 108).
  With 2,200 pushes a second its p99 at Bangalore was 1,619 and 231 with avoiding, against 362 and 432. We did not diagnose the first figure.
- **It cost 15% more processor time** at Bangalore, where each node proxied 117 requests a second instead of 14: HAProxy sent an avoided node's share to any node. The example now tries the project's other holders first. That left 50 a second, during a drain; it was not alternated.
- Leaders changed 10 to 43 times in 38 s instead of 4 or 5.

### What went wrong

- **Our first rule took a whole site out for 300 ms.** On one machine, a stall of the common disk reached seven nodes at once. Each compared its new share with its peers' older reports, found itself the worst, and failed `/readyz`.
  A node now uses its least share since the oldest report that it holds. Of two nodes, at most one can then take itself for the worse.
- **That run on one machine showed no gain.** We stopped one of seven nodes for a quarter of the time. The p99 was 155, 65 and 165 with avoiding, against 122, 85 and 164, at a load average of up to 175 from other work.
- **We first meant to withdraw such a node.** But a withdrawal cancels proxied requests, replaces read copies, and pauses the node's webhooks and email, which is too much for an event that happens every few seconds. Avoidance is a separate, weaker state.
- **Withdrawing for stolen time [had lost](full-size.md#second-run).** That rule had no bound on the number of nodes, and its clients ignored `/readyz`, so it moved leaders but no requests.
- Our first HAProxy file gave both sites one map of projects, so that they overwrote each other's entries, and each request of a push went to another node. A real balancer serves one site. Those minutes are left out.

## After

`27b4e5c1`, one run by the first run's method, with stock Git in 32 projects instead of 8. It also has [fewer connections](cost-of-many-nodes.md), and [limits of a drain](drain-bursts.md) that were reverted afterwards.
These hosts withheld less time, so **the two tables do not compare the builds**; the second run does.

| Phase | Limit: p50, p99 | Bangalore: p50, p90, p99 | Frankfurt | Pushes at each | Bangalore's machines | Frankfurt's |
|---|---|---|---|---|---|---|
| Connected, 118 s | 37, 51 | 44, 55, 79 | 45, 56, 90 | 2,350 | 35%, 2%, 4%; 31 | 27%, 2%, 4%; 11 |
| Cut, while 25,000 more pushes bring 3 GB in 24 to 31 s | 36, 42 | 53, 110, 212 | 44, 52, 68 | 480 | 65%, 3%, 12%; 142 | 24%, 1%, 2%; 9 |
| The rest of the cut, 52 s | 36, 42 | 42, 53, 90 | 43, 53, 71 | 1,030 | 31%, 3%, 3%; 32 | 22%, 1%, 2%; 8 |
| The first 42 s of the drain | 36, 44 | 44, 63, 152 | 47, 74, 210 | 850 | 46%, 2%, 5%; 63 | 45%, 3%, 6%; 61 |
| 2,200 pushes a second at Bangalore, 40 s | 35, 39 | 49, 124, 357 | 43, 56, 99 | 800 | 67%, 3%, 10%; 71 | 40%, 3%, 8%; 24 |

The drain of 58,000 records and 3.1 GB ended after 31 s at half of the senders, after 43 s at 90%, and after 45 s at the last. Those that ended after 38 s had 97 to 226 MB, against a median of 97.
While connected, some thread waited for a processor 15% of the time at Bangalore, and for the disk 2%. Each node there proxied 16 requests a second, so HAProxy's fallback has removed the cost of avoiding at this load.
No push failed, and both sites had every acknowledged one. Bangalore refused 3% of the fetches in the cut's first 25 s, 0.6% in the drain, and 4% with 2,200 pushes a second. No node's RSS exceeded 1.9 GiB.

## Beside the release, on one machine

`037ceef9` and `de5177a4` ran alternately on a 32-core VM that ran nothing else, each with its own benchmark code. Sites of three nodes avoid no node, so this shows what all other changes since the release cost or gain.

```sh
scripts/benchmark latency --servers legate --cores 12 --warm-up 8000 --pushes 300
scripts/benchmark backlog --cores 12 --megabits 1000 --git-rate 15 --projects 100 --updates 8000 --megabytes 960 --duration 8s
```

The host starved the first pair: its latency runs exceeded their limit of 90 s, and ours ended with a failed push, perhaps because of that limit. No other request failed. A p99 of the second command is of about 120 pushes, at Frankfurt / Bangalore.

| | The release | This build |
|---|---|---|
| A push with the link, p50 and p99 | No result; 37.6, 54.5; 41.7, 56.4 | No result; 40.2, 59.3; 35.9, 48.8 |
| p99, connected | 294 / 244, 51 / 60, 50 / 55 | 331 / 249, 47 / 51, 58 / 54 |
| p99 in a cut | 143 / 125, 56 / 48, 60 / 50 | 68 / 76, 49 / 49, 54 / 53 |
| p99 in the drain | 642 / 472, 208 / 164, 87 / 68 | 298 / 210, 98 / 95, 116 / 104 |
| The drain's share of the link, % | 30, 51, 52 | 24, 37, 39 |

A single push is as fast as in the release. **The drain takes about 1.3 times as long,** presumably because of [its gates](backlog-isolation.md), and its p99 was lower in only two pairs of three.

## What stands in the way

| Goal | Result | Cause, and its measurement |
|---|---|---|
| A p99 within twice the limit, connected | Met: 1.5 and 1.8 times. In the second run 1.5 to 2.2, and five of six rounds were within it | |
| The same in a cut | 2.1 times at Bangalore, and 1.7 at Frankfurt | Bangalore's slowest advertisements spent 20 of 35 ms in the barrier. Its slowest last requests spent 20 of 69 ms in the commit, and 20 in reading and checking the pack. A stall is also detected only after a second. |
| In a drain, 1.5 times the p99 while connected | Missed: 1.9 and 2.3 times | At Frankfurt the slowest last requests spent 141 of 243 ms in the commit, while the node's apply threads were busy for 197. One node had 48 of those 84. Backlog and pushes share a shard's log and apply thread. |
| A drain at 65% of the link on 4-core nodes | Missed: 55%, and 66% between its 6th and 39th second | The first six seconds carry almost nothing. The senders with the largest backlogs end last, because each gets the same window. |
| Ten times the pushes | The p99 is 4.5 times as high | The median machine computed for 67% of the time, and some thread waited for a processor for 50%. Each node proxied 123 requests a second. Whether avoiding lowers the capacity is **not known**: no run saturated the site. |

Also seen, and not changed: with 180 comments a second on 250 reviews, the search index took 17% of one node's samples, because each comment indexes its whole review again.
Most shards of a new site are on the same three nodes as five others, so an avoided node's load falls on two nodes. Where both of a node's partners were avoided, it had a third of the site's slowest requests.
The handover of an avoided node's shards, and its `/readyz`, ran only in these runs. No test on processes covers them.
