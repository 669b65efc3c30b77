# Where the time goes at full size

## Question

One machine cannot hold the target's busiest site: 30 nodes, 140,000 projects, 50,000 users, 200 pushes and 5,000 reads a second. Its nodes also share one disk.
At that size, on separate machines, what does a push wait for, and what limits the drain of a cut?

## Method

Two sites of 30 nodes, each on a 4-core VM with the default 1 GiB heap, 190 ms and 1 Gbit/s apart. Six 8-core VMs run `scripts/benchmark installation-load`:

```sh
# five of them
--users 10000 --projects 400 --idle-projects 27600 --idle-bytes 1000000000 --rate 36 --fetch-rate 1000 --updates 5000 --megabytes 600 --surge-rate 400
# the sixth
--users 20 --projects 20 --rate 0 --fetch-rate 0 --git-rate 20 --updates 0
```

So each site takes 200 pushes and 180 comments a second, and the replica 5,000 fetches. `scripts/sample-machine` records every machine's counters each second, and
Flight Recorder the stages of `PushTrace` that take over 15 ms. Afterwards both sites had every acknowledged push of the light client.

**Not at full size:** the data is 5 GB instead of 80 TB, and there are two sites instead of nine. Each generator has its own Zipf distribution, so the busiest project gets 3% of
the load. Clients choose a random node over plain HTTP, so nine requests in ten are proxied, also by nodes that a load balancer would skip. The VMs' network is a tunnel on their own cores, with packets of
60,000 bytes, and their hosts withheld up to half of a VM's processor time (*steal*). Each figure is from one run.

**The limits.** Stock Git takes 32 ms against canned replies on the client's own machine (p99 47). A push makes four round trips to the site, and a majority needs one more and a sync. An idle round trip
took 2 to 3 ms and a sync 0.3 ms, so the limit is about 45 ms, and 60 at p99. Delivery needs one round trip of the link until its acknowledgement. The drain needs its 3,180 MB at 1 Gbit/s.

## First run: `9059cf19`, with the fix below at the replica

| Phase | Took | Limit | Half, 90%, last | The replica's machines: computing, stolen, disk busy | The primary's | Why the last were last |
|---|---|---|---|---|---|---|
| Stock push at the replica, connected | 79 ms | 45 | 79, 158, p99 331 ms | 54%, 11%, 6% | 32%, 9%, 5% | Slower machines |
| In a cut, while 25,000 more pushes bring 3 GB in 35 s | 108 ms | 45 | 108, 255, p99 1,097 ms | 68%, 9%, 11% | 25%, 7%, 3% | More work |
| In the last 10 s of that cut | 95 ms | 45 | 95, 150, p99 206 ms | 51%, 10%, 5% | 26%, 10%, 3% | |
| During the drain | 86 ms | 45 | 86, 172, p99 413 ms | 57%, 9%, 6% | 39%, 8%, 7% | Slower machines |
| With 2,200 pushes a second | 116 ms | 45 | 116, 242, p99 460 ms | 74%, 6%, 11% | 41%, 8%, 10% | One node had a third of the slowest |
| Stock push at the primary, connected; draining | 63; 71 ms | 45 | p99 256; 266 ms | | | One slower machine |
| Delivery of a live record, mean | 219 ms | 190 | | | | |
| Drain of 44,000 records and 3,180 MB | 70 s | 25 s | Senders: 51, 65, 70 s | 57%, 9%, 6% | 39%, 8%, 7% | More work: the last five had 98 to 276 MB, and the median 113 |

No push failed. In the two phases with the most pushes, 0.04% and 0.1% of the fetches were refused. No node's RSS exceeded 2 GiB.

**A typical push** spends 14 ms in its last request at the replica: on average 9.7 waiting for the commit, and 1.6 on its pack. The barrier of a read takes 6.4 ms, where an idle round trip takes 2 to 3.
Machines wait for their disks 1% of the time, and collections pause them for 0.4%. At the replica some thread waits for a processor 44% of the time, although they are
only 54% busy. So a push mostly waits for threads on other machines to be woken, several times in a row.

**The slowest 1%** of the last requests took 186 ms at the replica: 96 in the commit, 65 in barriers, and 33 copying files. Of the 104 slowest at the primary, 56 ran on the one VM with 53% steal. The three
nodes with the most at the replica had 21 to 35%. Such a node does not withdraw, because [its policy](slow-nodes.md) compares disks and networks, but not processors. Disk probes that were
slow for a moment withdrew other nodes six times in that minute, which moved 35 leaderships.

**The drain** waits. The link is 36% used, and neither site's processors or disks are near their limits. The tail from 90% to the last sender is only 5 s.

**Processor time** is 46 cores at the replica for 5,000 fetches and 400 applied pushes a second, about 8 ms for each request. On one machine without proxying, that load takes 11 cores.
A node's profile had 15% in Netty, 12% in the collector, 7% in the compiler and 6% in applying; the tunnels took another 19 cores.

### What to change, by this table

| Observation | Change |
|---|---|
| Machines wait during a drain | Larger commits and packs, and more of them in flight |
| A push waits for wake-ups | Fewer barriers and handoffs between threads |
| The tail is a few slow machines | Withdraw a node whose processors are slow, and not for one slow probe |
| Proxying multiplies the cost of a read | Measure behind the example HAProxy, which routes by project |

## A collapse while creating projects

Five clients created 140,000 projects at about 500 a second. After 90 s the replica fell behind, and after five minutes it lacked 595,000 records and was not recovering. Thousands of streams were stalled.

A project's first delivery waits for its catalog entry. Each commit of the catalog started one thread for each shard, which planned *all* of that shard's waiting projects again, under one lock.
That slowed the catalog's own stream, so more projects waited. One node had 52,000 such threads queued. Each waiting request also took that lock ten times a second.

Signals now share one pass. After a restart with that change, the replica caught up at about 5,000 records a second, with its processors 20% busy. The creation itself was not repeated in this run.

Also seen: a catalog write takes 47 to 108 ms at a node without a vote in the metadata shard, against 15 to 19 at a voter, because such a node reads at most 25 times a second.

## Second run

Question: does the collapse stay away, and what have the sender's packs, the cheaper push and the withdrawal of slow machines changed at this size?

`4fdcda0d`, on other and noisier machines: stock Git alone took 50 ms (p99 138), so the limit is about 65 ms. The generators left out the 13 nodes that were withdrawn at their start.
The two runs' latencies therefore do not compare the builds.

| Phase | Took | Limit | Half, 90%, last | The replica's machines: computing, stolen, disk busy | The primary's | Why the last were last |
|---|---|---|---|---|---|---|
| Stock push at the replica, connected | 109 ms | 65 | 109, 235, p99 424 ms | 56%, 10%, 6% | 35%, 16%, 8% | Slower machines, and changes of leaders |
| In a cut, while 25,000 more pushes bring 3 GB | 106 ms | 65 | 106, 279, p99 548 ms | 68%, 10%, 11% | 31%, 14%, 5% | More work |
| During the drain | 191 ms | 65 | 191, 818, p99 1,068 ms | 64%, 11%, 7% | 46%, 11%, 8% | Partly the client's machine: stock pushes were as slow at the end of the cut, and light ones were not |
| Light push at the replica, connected; draining | 93; 121 ms | | p99 420; 988 ms | | | |
| With 2,200 pushes a second | 1,299 ms | 65 | 1,299, 5,646, p99 7,961 ms | 76%, 11%, 13% | 47%, 15%, 14% | One overloaded node had 494 of the 571 slowest |
| Light push at the primary, connected; draining | 82; 72 ms | | p99 407; 406 ms | | | |
| Drain of 54,000 records and 3,090 MB | 64 s | 25 s | Senders: 42, 58, 66 s | 64%, 11%, 7% | 46%, 11%, 8% | More work: the last five had 213 to 266 MB |

No push failed, and both sites had every acknowledged push of the light client. With 2,200 pushes a second, 9% of the fetches were refused.

- **The collapse did not recur.** While the 140,000 projects were created, the replica stayed about a second behind.
- **The drain used 39% of the link,** against 36%. It still waits.
- **Withdrawing for steal lost.** `33d52d2d` withdrew a node whose host withheld a fifth more of its processor time than the median host, and "Remove the withdrawal for withheld processor time" reverts it.
  We had taken steal for a property of a machine. It comes in episodes: 49 of the 60 nodes withdrew within five minutes. Leadership changed 609 times in the connected minute, against about 50 in the first run, the busiest
  node went from 63% to 80%, and slow machines still had many of the slowest pushes.
- **It exposed a fault.** If all three members of a shard were withdrawn, each passed the leadership on at once: 160 times in one minute for one shard. A withdrawn node now hands over only to one that is not. That has no test yet,
  because it takes seven nodes.

## What stands in the way

A typical push is within twice the limit in both runs. Its p99 is three to five times the limit. Every push needs its leader and one follower to be running at several moments in a row, and these hosts stop each VM for a tenth of the time, unevenly.
Moving leaders is too slow a remedy for episodes of seconds. Not tried: fewer such moments.

The drain is 2.6 times its limit, with no resource above 65%. Whether [the gates](backlog-isolation.md) or the window limit it was not traced at this size.

## Third run

Question: does the link's new window speed the drain up on separate machines? And with 30 nodes at each site, which one machine cannot hold, what do pushes see of a switchover, of the primary's loss and of its rejoin?

`6f79899a`, one run, with the first run's method, but without the surge and Flight Recorder. Steal was about 5%, half that of the first run, so **the runs' latencies do not compare the builds**. The client's floor was not measured again; the
limit is the first run's. The load ran through all phases. Latencies are those of stock Git, in ms. The machines' columns give the share of computing, stolen and busy disk time.

| Phase | Took | Limit | Bangalore: half, 90%, p99 | Frankfurt | Bangalore's machines | Frankfurt's | Why the last were last |
|---|---|---|---|---|---|---|---|
| Connected | | 45 ms, p99 60 | 77, 116, 162 | 67, 87, 129 | 53%, 5%, 5% | 31%, 5%, 5% | Not traced |
| Cut, while 25,000 more pushes bring 3 GB in 35 s | | | 121, 240, 436 | 84, 142, 206 | 68%, 5%, 11% | 25%, 5%, 3% | More work; 1.5% of the fetches were refused |
| The rest of the cut | | | 85, 142, 224 | 77, 130, 189 | 48%, 5%, 3% | 25%, 4%, 3% | The client's machine: the light client's p99 was 89 and 124 |
| Drain of 52,000 records and 3,025 MB | 43 s | 24 s | 76, 163, 356 | 68, 108, 322 | 62%, 4%, 6% | 44%, 5%, 7% | Half of the senders ended at 30 s, and 90% at 39. More work: the last had 105 to 260 MB, and the median 90 |
| Switchover to Bangalore | 109 s | Not counted | 80, 158, 353 | 66, 93, 154 | 65%, 4%, 8% | 38%, 5%, 7% | |
| Bangalore, now the primary, is cut off and keeps writing | | | 63, 96, 177 | 63, 103, 175 | 52%, 5%, 4% | 27%, 7%, 4% | |
| Promotion of Frankfurt, of all projects | 59 s | Not counted | 61, 90, 186 | 58, 89, 178 | 51%, 4%, 4% | 32%, 5%, 9% | |
| The link returns, and the rejoin takes the requested projects | 87 s | | 1,578; a tenth failed | 78, 166, 596 | 67%, 5%, 7% | 47%, 7%, 7% | 2,000 projects with orphans, all requested at once |
| The rejoin's sweep of the rest | 177 s | Not counted | 78, 133 to 163, 279 to 287 | 66 to 71, 108, 177 to 225 | 62%, 5%, 8% | 40%, 8%, 8% | |

Afterwards both sites had every acknowledged push of the light client, under its own name, also those of the 85 s in which Bangalore was a second primary. No node's RSS exceeded 1.9 GiB.

- **The drain used 57% of the link,** and 72% between its first and last five seconds. That is within twice its limit. It raised p99 2.2 times at the sender and 2.5 times at the receiver, which misses the aim of 1.5.
- **No push failed in the switchover or the promotion,** and the slowest took 1.6 and 0.5 s. The promotion did not change the survivor's p99.
- **The returning site failed 2,900 pushes within 35 s of the link's return,** and none later. It refuses everything from learning of its seal until the operator's command, 8 s here, and until it has the catalog. It then relays
  5,000 fetches a second, sheds many of them, and shows the primary's refs without its own orphans. Clients that had pushed those saw their branches go back until the rescue. That is a documented limit, but a visible one at this load.
- **Our mistake:** the machines shared no witness directory, so the sweep waited until we ran `site confirm-disks`, 78 s after the rejoin's start.
- The rejoin's progress stayed at 2,008 projects for over 70 s, and then jumped to 110,000. `legate site verify` gave no result within 100 s. Two copies of a received pack between nodes failed, because the partial file had vanished. None of these was diagnosed.

**What stands in the way** is unchanged for p99: it is 2.2 to 2.7 times its limit while connected. The drain's tail is the senders with the busiest projects, which had nearly three times the median's bytes.
