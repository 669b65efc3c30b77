# Figures that were not measured again

[The manual](../docs/performance.md) has only figures of the current format, and this file has those of earlier ones. The first table came from release 0.1.0 or before, on a 32-core machine with three nodes
for each site. Only 8-core machines were free of other work later, so [those of format 4](#the-figures-of-format-version-4) use smaller sites and cannot be compared with it.

| Benchmark | Result |
|---|---|
| `peak --warm-up 8000 --duration 25s --rounds 2 --stock-rate 20` | Stock Git p50 / p99 of 66 / 258 and 57 / 146 ms, with 4.7 of six cores in use |
| The same beside heavy users | The p99 rose from 185 ms to 306 beside 64 clones, and to 257 beside 200 pushing connections. A push of 1 GiB did not raise it. With one core a node, it rose up to 13 times. |
| `replication --cores 8 --duration 25s` | p99 of 17 ms for a local push, 245 for a forwarded one, and 263 for a merge from the replica |
| `handoffs --cores 8 --rounds 5` | p99 of 322 ms for moving branches. That of other branches rose from 11.5 to 16.2. |

## What does not fit on eight cores

- `replication --cores 3` with six nodes collapsed at peak load. At `--rate 15` its median push still took 230 to 410 ms. That run showed that a
  briefly lagging node could refuse a push with 503 after one slow ping, which is fixed. Forwards are now timed on separate machines.
- `peak --nodes 1 --cores 3` with the default ten stock Git pushes a second used 1.8 of the clients' two cores. Stock Git had a p50 of 168 ms and
  a p99 of 645, and a restart took 6.1 s. With three a second the medians fell, but the p99 stayed above 240 ms. We did not find out how much of
  that tail is the server's.
- `large-push --cores 3` once took 146 s for 2 GiB with six nodes on one disk. The figure below has one node for each site.

## The targets of format version 4

No target was measured on the final commit. Figures are one to three runs of recent builds on noisy VMs.

| Target | Status | Result |
|---|---|---|
| Push 20 times faster than across the link | Partly | p50 21 to 23 times; p99 15 to 17 times (cap 21) |
| Local push against peers | Missed | Added time 0.51 to 0.56 of JGit's (target 0.5); p99 1.27 to 1.42 of the client's (1.25); other peers not measured |
| Three times the throughput of 0.1.0 | Missed | 1.2 to 1.4 times, for under a minute; CPU 0.86 for a push, 0.8 for a fetch, 0.63 idle |
| p99 while draining | Missed | 2.4 to 3.4 times at the primary (target 1.25) |
| One faulty node | Met in two of three runs | The other had up to 1.43 times the healthy p99, and one request of 1,067 ms; none failed |
| Acceptance during a cut | Partly | 100% in one site's projects; 778 of 779 with the redirect; 83% and 68% in shared projects (target 90%) |
| Review numbers | Met | 1,200 from the reserve, and 5,000 in a new project |
| Drain at 90% of the link | Missed | 27 to 33% for small updates, 53 to 56% for 12 MB updates, 33% for one 300 MB push |
| Replication lag p99 within 145 ms | Missed | 168 and 173 ms |
| Forwarded pushes and merges | Missed | By 11 to 47 ms |
| Shared branches | Partly | Met for the moving branches; the p99 of others rose from 44 to 167 ms |
| Monorepo | Met | |
| Clones | Partly | Met for one client; 100 jobs not measured |
| Pages | Partly | p99 17 to 40 ms (met); Gitea not measured again |
| Capacity | Missed | 2.8 to 4.6 times on 30 nodes (target 8); the design load takes 37 to 56% of the CPU; 140,000 projects raised the p99 up to 3.4 times, before two fixes |
| Memory and start-up | Partly | RSS and the 2 GiB push are met; a restart at 80 GB took 22 s on two cores without an AOT cache |
| Bytes | Met | Disk 1.08 and 1.26 times; 2.4 and 1.1 bytes written for each byte drained |
| Size | Partly | 80 GB and 10 million objects work, and the second backup took 17 s; the p99 ratio is not established, and no restore was timed |

## Format version 5 beside 6

[`compare` at saturation](../docs/performance.md#processor-time), in three runs that alternated with 19c51aa9:

| | Format 6 | Format 5 |
|---|---|---|
| CPU ms for a push, over both sites and without the compilers | 7.8, 7.1, 7.3 | 11.2, 9.8, 10.1 |
| Pushes a second | 1,015, 1,146, 1,102 | 775, 835, 856 |
| p50 | 58, 51, 53 | 43, 30, 33 |
| p99 | 171, 146, 157 | 1,180, 1,266, 1,338 |

[A drain at peak load](../docs/sites.md#measured-drain), in the one pair of three runs that the host did not disturb:

| Connected / draining | Build 19c51aa9 | Format 6 |
|---|---|---|
| Drain of 25,000 updates and 3 GB, s | 76 | 81 |
| Stock push p99 at the primary, ms | 58 / 302 | 56 / 125 |
| The same at the replica | 64 / 320 | 60 / 113 |
| Light push p99 at the primary, ms | 29 / 258 | 28 / 87 |
| The same at the replica | 34 / 231 | 26 / 104 |
| Replication lag p99 of a project without backlog, ms | 235 / 306 | 124 / 453 |

[`overload`](../docs/performance.md#overload), in one run of each format:

| Load | Capacity a second | Served | Stock push, p50 / p99 | Format 5: capacity | Served | p50 / p99 |
|---|---|---|---|---|---|---|
| Peak | | | 36 / 48 | | | 34 / 47 |
| Fetches | 3,748 | 51% | 81 / 386 | 3,843 | 46% | 48 / 587 |
| Clones of 10,000 files | 515 | 97% | 58 / 120 | 489 | 107% | 489 / 2,751 |
| One push for five fetches | 1,979 | 51%, with 942 pushes a second | 207 / 678 | 1,778 | 79%, with 284 | 115 / 1,204 |

Format 5 refuses nothing: the benchmark dropped what exceeded 2,000 operations in flight, at no cost to its nodes.

### Runs that gave no usable figure

The last runs of format 6 had a host that withheld processors: they waited 10 to 600 s for it in runs of 130 to 190 s, where good runs wait about one. Most also ran two or three at once, on separate cores.
Every one reached the time limit that we had set. We assume that the host was the cause, but no run on a quiet host confirms it.

| Benchmark | What it printed |
|---|---|
| `latency`: three runs of format 6, two of format 5, one of the other peers, and an earlier one with all servers | No result |
| `read-load --cores 24`, with stock Git | One round. At peak load a stock push took 98 / 221 ms, about three times the usual median. At 5,000 reads a second it took 421 / 1,864 ms, and 19,060 reads failed in 6 s. |
| `failover` | After a kill, the slowest push took 599 and 577 ms, and none failed; format 5 took 797 and 570. The node was ready again after 22 to 24 s, against 17 to 19. `--second-failures` was not reached, and has never run. |
| `throughput` | Nothing for Legate or Gitea. JGit kept its p99 under 100 ms up to 150 pushes a second, and `git http-backend` not even at 10. |

On a quiet host, one run of [the baseline](baseline.md) with `throughput --projects 50 --duration 6s --warm-up 25s` had a p99 of 115 ms at 200 pushes a second, and 409 at 400.

## The figures of format version 4

Unless a section says otherwise, each is one run of `scripts/benchmark` on a 32-core AMD EPYC virtual machine that also ran other work. A peer
gets six cores; Legate's three replica nodes share six, and replicate over 190 ms to a primary on six more. Times are in milliseconds.
On format 5 only one push was measured again: its median was 41 to 43 ms, against 39 to 41 ms before that format's fixes.

### One push

`scripts/benchmark latency --cores 3 --servers floor,jgit,legate --warm-up 3000 --pushes 400 --link-pushes 100`: stock Git 2.39
pushes the same small commits to each server, in random order. Ten clients push across the link at once. The table has three runs, and no push failed.

| Server | Local p50 | Local p99 | Across 190 ms, p50 | p99 |
|---|---|---|---|---|
| Canned replies (the client alone) | 28, 28, 27 | 37, 38, 41 | 788, 789, 792 | 807, 803, 808 |
| **Legate** (a replica, so always local) | **37, 36, 36** | **53, 52, 53** | **34, 36, 39** | **48, 52, 55** |
| JGit 7.8 servlet | 45, 43, 43 | 187, 165, 155 | 796, 797, 800 | 813, 820, 818 |

Against JGit across the link, a push is 21 to 23 times faster at the median and 15 to 17 times at p99. The client caps that at about
29 and 21. Locally, Legate adds 8 to 9 ms to the client's own median, and JGit 15 to 17. Legate's p99 is 1.3 to 1.4 times the client's.

JGit is the fastest peer. In one run beside release 0.1.0, `git http-backend` 2.56 took 1.7 times as long as JGit locally, and Gitea 1.25 nine times.

### Transports, reviews and many branches

`scripts/benchmark push-kinds --cores 3 --warm-up 2500 --pushes 100` times stock Git, here on an 8-core machine. The table has medians.

| Push | The client alone | HTTP | SSH | HTTPS |
|---|---|---|---|---|
| One small commit | 41 | 54 | 54 | 137 |
| The same, as a new review or a new revision | | 55 to 56 | | |
| 100 KB | 46 | 65 | 60 | |
| 1 MB | 81 | 133 | 139 | |
| 10 MB | 460 | 723 | 707 | |

The figure for HTTPS includes the client's own setup of TLS, and its node had just been restarted.

In `scripts/benchmark monorepo --cores 3 --warm-up 2500 --review-refs 20000` on that machine, a push to a project with 5,000 branches
took 18 to 22 ms at the median without the Git client, and a push to a small project 14 to 18.

### Processor time

`scripts/benchmark compare --cores 3 --projects 50 --slice 1s --warm-up 4000 OLD NEW` runs two builds at once, which take
turns at 100 pushes and then 350 fetches a second. `OLD` and `NEW` are files with a line `--class-path=JARS`. Each figure is the
median of five rounds, in three runs on 8-core machines. Times are sums over the six nodes of both sites, without compilation.

| | Release 0.1.0 | Format 4 | Ratio within a round |
|---|---|---|---|
| CPU ms for a push | 41.3, 28.5, 31.5 | 34.0, 24.5, 26.2 | 0.84, 0.87, 0.86 |
| CPU ms for a fetch | 6.2, 3.6, 4.8 | 4.9, 2.8, 3.6 | 0.81, 0.81, 0.77 |
| CPU ms a second of one idle node | 149, 106, 114 | 96, 67, 72 | 0.64, 0.63, 0.63 |

[The journal](hot-path.md) shows where that time goes.

### Throughput

`scripts/benchmark throughput --servers legate --projects 50 --warm-up 10000 --duration 8s --rates 300,400,500,600,700,850,1000,1200`
offers open-loop small pushes with Zipf-distributed traffic, while maintenance runs. The client sends the requests of stock Git.
The table has the p99 of three alternating runs.

| Pushes a second | Release 0.1.0 | Format 4 |
|---|---|---|
| 500 | 37, 24, 49 | 20, 22, 27 |
| 700 | 87, 66, 146 | 44, 33, 52 |
| 850 | 156, 113, 126 | 54, 66, 125 |
| 1,000 | 225, 2,374, 2,198 | 92, 105, 124 |

At 1,200 a second the p99 exceeds 6 s. With `--duration 50s` on a busier host, the p99 was 62, 45 and 68 at 500 a second, where the release had
162, 77 and 51. At 700 it was 64 and 93, against 294 and 144; the first run of each build was stopped before that result. Ten minutes were not
measured. On six cores of that host, JGit kept its p99 under 100 ms for eight seconds up to 200 or 250 pushes a second.

With only one core for each node, one run on an 8-core machine kept the p99 under 100 ms up to
125 pushes a second, against 180 for the release and 100 for JGit.

A new node is slower until the JVM has compiled it, which takes thousands of pushes. `scripts/benchmark warm-up` shows
by how much.

### Peak load on 14,000 projects

`scripts/benchmark peak --nodes 1 --cores 3 --warm-up 12000 --duration 25s --rounds 3 --stock-rate 3 --phases NONE`, on an 8-core machine.
Each site is one node on three cores, and takes 70 pushes, 350 fetches and 70 comments a second. Project sizes are heavy-tailed, with a
monorepo of 50,000 files and 756 MiB in all. No request failed. The clients used 1.5 of their two cores, so the times include queueing there.

| At the replica, p50 / p99 | First round | Second round | Third round |
|---|---|---|---|
| Small push with stock Git (about 75 samples) | 141 / 670 | 112 / 268 | 117 / 242 |
| Background push | 17 / 1,338 | 15 / 320 | 14 / 274 |
| Fetch | 8 / 542 | 7 / 155 | 6 / 171 |
| Comment | 12 / 1,259 | 10 / 280 | 9 / 244 |
| Cores in use, of three | 1.9 | 1.9 | 1.7 |

No node's RSS exceeded 1,716 MiB. Afterwards, a killed node was ready again in 4.1 s.

### A monorepo

`scripts/benchmark monorepo --cores 3 --nodes 1 --warm-up 6000`, on an 8-core machine: 50 pushes/s in alternating rounds. None failed.

| Project | p50 | p99 | CPU ms a push |
|---|---|---|---|
| Small | 10.0, 7.9, 7.1 | 21, 13, 13 | 22, 18, 18 |
| 5,000 branches and 500,000 review refs | 10.3, 9.1, 9.6 | 45, 30, 17 | 21, 25, 21 |

### A large push

`scripts/benchmark large-push --nodes 1 --cores 3 --warm-up 2000`, on an 8-core machine with one node for each site and 512 MiB heaps:
a push of 2 GiB was acknowledged after 25 s, and was at the primary after 45 s. The p99 of small pushes was 12 before it and 14 meanwhile.

### Between sites

`scripts/benchmark drain --cluster FILE --steps forwards,forwards,forwards` ran against two sites of three 4-core machines, 190 ms apart and
both at peak load. The table has the second and third rounds. Each has about 80 samples of an operation, so its p99 is the slowest one.

| Operation | p50 | p99 |
|---|---|---|
| Replication lag, of which the link is 95 | 108, 111 | 146, 168 |
| Local push of a new branch | 15, 13 | 46, 26 |
| The same, forwarded to the primary | 230, 225 | 295, 294 |
| Merge at the primary | 33, 38 | 79, 84 |
| Merge from the replica | 280, 270 | 336, 369 |

With `--cores 3` on an 8-core machine:

| `shared-branches --nodes 1 --set federation.leases.minimumTenure=1s` | p50 | p99 | Forwarded |
|---|---|---|---|
| The sites push alternately | 140 | 334 | 50% |
| Mostly the replica pushes | 18 | 256 | 12% |
| The sites push in shifts | 16 | 251 | 18% |

When both sites raced for one branch, the replica won 56% of the pushes, and neither site waited more than 1.4 s for a success.

`numbers`: during a cut, a busy project numbered 1,200 reviews from its reserve. A project without history opened 5,000,
of which 4,980 got [overflow numbers](../docs/leases.md).

### Faults of one node

A replica of three 4-core VMs with 300 projects takes 95 pushes, 350 fetches and 70 comments a second through the example HAProxy, with
TLS on both sides. Its primary is 190 ms away and takes 70 pushes a second. Stock Git makes 25 of the replica's pushes. A light client makes
the other pushes and the fetches, each on a new connection and with all of Git's requests. One node has the fault.

```sh
scripts/benchmark fault-load --cluster cluster.json --certificates DIRECTORY --samples samples.csv
scripts/benchmark fault-report samples.csv faults.txt
```

You inject the faults, and list their times in `faults.txt`. The p99 counts from 5 s after the onset. The table has three runs, in ms.
The last column is a TLS handshake with HAProxy alone, and shows how much the VMs varied.

| Fault | p99 of a stock push | Slowest small push or fetch | p99 of a handshake |
|---|---|---|---|
| None | 115, 146, 158 | 165, 400, 294 | 13, 34, 29 |
| Disk capped at 200 operations a second | 149, 117, 132 | 446, 366, 441 | 17, 15, 19 |
| 5% packet loss and 20 ms delay | 159, 135, 117 | 1,067, 835, 762 | 25, 12, 17 |
| Cut from one peer | 164, 142, 140 | 484, 552, 562 | 18, 14, 21 |
| Frozen for 30 s | 112, 122, 128 | 1,430, 1,435, 1,653 | 13, 15, 19 |
| Killed | 119, 139, 121 | 418, 514, 422 | 14, 19, 16 |
| Power loss | 107, 133, 133 | 545, 574, 593 | 13, 18, 28 |
| Rejoining | 154, 149, 125 | 479, 612, 440 | 29, 17, 16 |

No push or fetch failed. When a node froze or died, three to eight comments failed, because HAProxy never repeats them.

With one node down for a minute, a restart of a second delayed requests by up to 7.3, 7.0 and 8.4 s. Meanwhile none, 717 and 943 pushes and fetches
failed. Requests that started 8, 12 and 16 s after the kill took under a second again.

### Capacity and scale-out

Each figure in this section is from one run on AMD EPYC VMs, whose network is a tunnel on their own cores. In the `scale-out` runs,
nodes served plain HTTP, and their JIT compiler threads had a raised priority. The load came from one 8-core VM, and the link between
the sites had no added delay unless a row says so. Latencies are those of all pushes, with sizes up to 10 MB, in rounds of 20 s.

### 140,000 projects

```sh
scripts/benchmark scale-out --cluster FILE --routing RANDOM --projects 1000 --idle-projects 139000 \
  --rate 200 --clients 96 --warm-up 80s --rounds 6
```

Two sites of three 4-core nodes each take 200 pushes and 1,000 fetches a second, open loop and Zipf-distributed over 1,000 projects.
The benchmark then adds 139,000 projects of one commit, at 526 to 724 a second, and repeats that load. No push failed or was lost.
The table omits the very first round, in which the JVMs were still compiling and 8% of the fetches could not be sent.

| | 1,000 projects | 140,000 projects |
|---|---|---|
| Push at the replica, p50 | 33–43 | 26–51 |
| Push at the replica, p99 | 155, 101, 170, 145, 87 | 213, 107, 142, 318, 336, 160 |
| Push at the primary, p99 | 159, 161, 118, 141, 112 | 524, 507, 548, 272, 239, 197 |
| Share of a node's processors in use | 37–56% | 35–66% |
| Peak RSS of a node | | 1.6–1.8 GiB |

During the second column the primary still had background work for the new projects.

### 80 GB

```sh
scripts/benchmark scale-out --cluster FILE --routing BALANCER --projects 1000 --idle-projects 13000 \
  --idle-bytes 80000000000 --rate 70 --comment-rate 70 --warm-up 100s --repeat-while FILE
```

Two sites of 14 two-core nodes with 24 GB of disk each take 70 pushes, 350 fetches and 70 comments a second through HAProxy.
The idle projects hold incompressible data, from 2.5 MB to 1.8 GB each. No node's RSS exceeded 1 GiB up to the restart, and no acknowledged
push was lost. The load was off during the import and most of the cut.

| Operation | Result | Push p99 at that site |
|---|---|---|
| Load before the import | | Replica 159–451, primary 295–754 |
| Import at the primary | 12 minutes, with the replica less than a second behind at the end. One push of 13,000 projects was refused. Each of the three copies took about 1.05 times the data. | |
| Load after it | No request failed. | Replica 100–173, primary 120–238; 538 and 591 in the first round |
| Cut of three minutes | The replica accepted 1,458 records and 1.9 GiB, and delivered them over 190 ms within 19 s. | |
| Kill and restart a node | Ready after 22 s, without the AOT cache | 229–268 |
| Kill and remove a node | Its 17 GB were rebuilt in 96 s. One push and one fetch that it was serving failed. | 186–251 |
| Add a node | It received five shards in 4.5 minutes. | 112–330 |
| `legate site verify` meanwhile | 27 s | |
| Full backup of the primary | 82.6 GB in 478 s | 286–515; 1,192 in the first round |
| Next backup, 8.5 minutes after the first began | 1.3 GB in 17 s. The site had grown by 0.8 GB. | 272 |

The backup's large files were discarded once they were checked and synced, so no restore was timed.

### Adding nodes

`scale-out --routing BALANCER --clients 96 --rounds 0 --repeat-while FILE` measures Zipf-distributed throughput, with 32 clients for
each node. A single site with 2,000 projects was founded with three 2-core VMs and grew to 30 under that load. The figures
predate the present Raft core.

| Nodes | Pushes/s | CPU ms a push |
|---|---|---|
| 3 | 592–846 | 4.6–6.3 |
| 30 | 1,968–3,184 | 9.6–13.7 |

Throughput fell to a third for a minute, had doubled after three, and the splits ended within ten. No acknowledged push was lost.
In the first four minutes 122 pushes failed: 53 as the load balancer was reloaded with nodes that were not yet members, and 69 through a
defect in moves. The founders were restarted with its fix, and none of the following million pushes failed.
The most popular project, with an eighth of all pushes, [limits the result](placement.md#growth-from-3-to-30-nodes).

### Ten million objects

`LargeHistoryGenerator` writes a history with the proportions of Linux: 10 million objects in 4.5 GB. Two nodes, the clients and
Git 2.39 shared one 8-core VM. The rows come from successive builds, and some ran concurrently. Retention was 5 s for
the pruning. A download is a clone without the client's indexing.

| Operation | Legate | `git http-backend` |
|---|---|---|
| Push of the whole history with stock Git | 769 s | |
| Building bitmaps | 329 s | 832 s |
| Download with bitmaps, three times | 7.8, 7.1, 7.1 s | 26, 23, 23 s |
| 20 downloads at once | 79 s | |
| Push of one commit, median of 20 | 79 ms | 595 ms |
| Fetch of one commit, median of 20 | 145 ms | 175 ms |
| Pruning 8,000 objects, up to new bitmaps on both nodes | 22 minutes | |
| Repair of the 4.9 GB pack from a peer's copy | 92 s | |

Until the first bitmaps exist, each clone walks the whole history, which takes about as long as building them.

### What 8 TB and 80 TB need

This table is extrapolated from the run with 80 GB; nothing near these sizes has been tested. A site stores three copies, and should
have 20% of its disks free after it has lost a node. The times assume that run's rates, which faster machines will exceed.

| For each site | 8 TB, 14,000 projects | 80 TB, 140,000 projects |
|---|---|---|
| Stored | 25 TB | 250 TB |
| Nodes | 6 with 6.5 TB each, or 3 with 10.5 TB | 30 with 11 TB each |
| Cores and memory of a node | 4 and 16 GiB, mostly for the page cache | The same |
| Import at 110 MB/s, which nearly fills a 1 Gbit/s link | 20 hours | 8.5 days |
| First backup at 170 MB/s | 13 hours | 5.5 days |
| Rebuilding a node at 180 MB/s | 6.5 hours with 6 nodes | 13 hours |

### Clones and fetches

`scripts/benchmark read jgit.git --nodes 1 --cores 2 --rounds 3 --warm-up-rounds 2`: JGit's history, with stock Git on an
8-core machine. The table has medians.

| | `git http-backend` | Legate, HTTP | Legate, SSH |
|---|---|---|---|
| Clone | 4,005 | 3,912 | 4,245 |
| Clone of depth 1 | 1,014 | 791 | 989 |
| Fetch of one commit | 122 | 76 | 79 |
| Push of one commit | 205 | 72 | 72 |
| CPU time of 100 concurrent fetches | 4,570 | 990 | 1,430 |

### Pages

`scripts/benchmark pages --servers legate --cores 3 --duration 3s --warm-up 1000`, on an 8-core machine: one client, and times at the client
over three rounds. Gitea's column is from a separate run with the same cores, in which it completed 1 to 47 requests a round.

| Page | Legate p50 | Legate p99 | Gitea 1.25.5 p50 |
|---|---|---|---|
| Review | 13 | 21 | 275–317 |
| Diff of 8 files | 17 | 24 | 720–762 |
| Dashboard | 10 | 17 | 60–83 |
| Search | 10 | 19 | 63–83 |
| Posting a comment | 17 | 40 | 115–150 |
| Review of 3,000 files | 13 | 28 | 539–647 |
| Diff of 3,000 files | 44 | 56 | 5,960–6,816 |

Diffs are cached. The first view takes about 20 ms for 8 files, and 1.1 s for 3,000.

### Reviews through the API

`scripts/benchmark review --samples 25 --rounds 2`: 10,000 open reviews, with two sites of three nodes 190 ms apart, all on one 8-core
machine. The table has the second round.

| Operation | Median | Slowest |
|---|---|---|
| Merge at the primary | 33 | 53 |
| Merge from the replica | 271 | 351 |
| Merge at the primary of a review that the replica owns | 497 | 522 |
| Inline comment | 14 | 32 |
| Search for that comment | 18 | 101 |
| Dashboard | 31 | 59 |
| Merge of 3,000 files from the replica (one sample) | 422 | 422 |

### Latency in a large catalog

`scripts/benchmark catalog --samples 50 --rounds 2`: 14,000 projects, 5,000 users, pages of 100, with three
nodes and the client on one 8-core machine. The table has the second round.

| Request | p50 | Slowest of 50 |
|---|---|---|
| One project | 1 | 2 |
| The projects of a user with 50 grants | 5 | 7 |
| First page, for a user with a grant in every project | 6 | 9 |
| Last page, for that user | 14 | 18 |
| Search of all projects | 8 | 15 |
| All projects, sorted by their last push | 69 | 97 |

The cost of a page grows with its number, and that of a search with the count of readable projects.

### Disk space

Four minutes after a backlog of 4.1 GB was delivered, the replica's node stored 1.26 times the size of the packed bare repositories, and the
primary's 1.08 times. That is one run of `scripts/benchmark disk --nodes 1 --cores 3` on an 8-core virtual machine.
