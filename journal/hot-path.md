# The cost of a push and a fetch

## Problem

The goal was a third of release 0.1.0's CPU time for a push and a fetch, and a tenth for an idle node. It was missed. The
correctness work for format 4 had made a push 9% more expensive, a fetch 12% and an idle node 18% (one run), and the changes
below recovered most of that. [That format's table](earlier-figures.md#processor-time) has the result.

## Method

One VM's speed changed by a factor of two within a minute, so `scripts/benchmark compare` runs two builds at once and lets them
take turns. It counts both sites and leaves out the compiler's threads. The release against itself read 1.01 for a push, 0.96 for
a fetch and 1.01 when idle, in one run of three rounds. So a difference of 4% or less in one run proves nothing, but the counts of
system calls and context switches repeat within a few percent.

## Profile

async-profiler on all six nodes at 200 pushes a second, after the changes:

| Work | Share, % |
|---|---|
| Applying entries, of which evaluation is 11.5 and the RocksDB batch 9.7 | 27 |
| Raft messages and commitment | 15 |
| HTTP and the push itself, of which the pack is 1.9 | 16 |
| gRPC and streams between sites | about 14 |
| The Raft log and its sync | 9 |
| Repacking and compaction | 8 |

Outside the kernel, the most frequent frame is the dispatch of interface calls, at 3.8%. That suggests cache misses after each
wake-up rather than instructions; we read no hardware counters.

## Changes that were kept

One run of five rounds for each row, against the row above, at 100 pushes and 350 fetches a second.

| Change | Push | Fetch | Idle | Counts |
|---|---|---|---|---|
| Followers learn the commit index from the leader's replies | 0.96 | 0.99 | 1.04 | Reads and writes of a push: 145 to 115 |
| Replicas and timeouts wait for a signal; a slower tick; batched heartbeats | 0.99 | 0.97 | 0.88 | Idle context switches a second: 919 to 730 |
| Empty ranges are cached; no webhook worker without hooks; one read barrier for a fetch; a buffered request log | 0.97 | 0.91 | 0.99 | Reads and writes of a fetch: 39 to 30 |

The parts of a row were not measured alone. In the profile before the last row, empty scans were about 2% of a push and the
webhook worker 1%. Both barriers were about a fifth of a fetch, and writing the log 2.5%.

- **The commit index.** A follower that neither reads nor proposes now applies an entry with the next heartbeat, up to 80 ms
  later instead of 15. A read in that time waits for the entry to be applied. Two runs of the history checker with all faults,
  of 28,000 operations each, found no violation.
- **One barrier.** Listing refs stays linearizable. The `fetch` command of protocol version 2 names objects, and a node that has
  them has all that they reach. A lagging node can omit a new annotated tag from `include-tag`, which Git then requests by its ID.
- **The log.** A killed node loses the request lines of its last 100 ms.

## What was not kept

| Attempt | Push | Why not |
|---|---|---|
| One message for a node's heartbeats: 0745c944, removed in 26c75e3b | | Idle reads and writes fell only from 574 to 534 a second |
| Followers get the commit index only once in a heartbeat interval, and apply in batches | 0.97 | Within the noise, and p99 was worse in three of five rounds |
| Decoded rows cached, and a read cache of eight times the size | 0.97 | Within the noise, for hidden state in the state machine |
| Transparent huge pages | 1.00, 0.97 | Within the noise |
| The parallel collector | 1.08 of G1 with huge pages | No gain |
| The JVM's default inlining, after 40,000 pushes | 0.97 | Its compiler still took more than that |
| About a fifth of tier 4's thresholds | 1.01 | No gain for a push; idle read 0.91 |

The JVM options were compared with one node in each site.

## Stock Git and throughput

On the two machines of the latency table, the release added 10.5 and 8.8 ms to the client's median, and its p99 was 1.24 and 1.26
times the client's. Ten minutes earlier the new build had added 10.3 and 11.8 ms, at 1.34 and 1.24 times. We see no gain.

The throughput run was also started on a second machine, where the release reached 150 pushes a second in bursts and sustained
60. There the new build was not ready within 240 s, while its threads woke up to 1.5 s late. That run was not repeated.

## Wrong guesses

- **Batched heartbeats.** We assumed seven groups on three nodes. The system calls fit four, so a batch rarely held two.
- **A tick of 20 ms** rounded the heartbeat interval down from 67 to 60 ms, and idle reads and writes rose from 575 to 640 a second.
  The tick is now a third of the interval.
- **A plain Jetty handler for Git** was not built: the servlet layer and Javalin are 6% of a fetch and under 2% of a push.
- **Full repacks** did not show in these runs, which were too short for a project to double.

## The redesign

Each row compares two builds at once on an 8-core VM, as above. The ratios are medians of five or seven rounds.

| Change | Push | Fetch | Idle | Verdict |
|---|---|---|---|---|
| [Our own Raft core](raft-core.md), with one heartbeat for each node | 0.84 | 0.88 | 0.68 | Kept |
| A unary gRPC call wakes one thread at each end; hot rows stay decoded; memtable inserts use hints; up to eight waiting entries share a write | 0.98 | 0.97 | 0.93 | Kept. One run, of all four together. Context switches of a push fell from 124 to 116. |
| Followers store the leader's rows instead of evaluating commands, and wait for a read, a heartbeat or eight entries | 0.96 | 1.05 | 1.01 | Dropped. One run, and there are five fetches for each push. |

- **The leader's rows** traveled in the next append, heartbeat or reply, and a follower without them evaluated the entry itself.
  Evaluation is 11% of a push, so followers could save at most 7%, and encoding and decoding took part of that. The prototype
  was not committed.
- **Decoded rows** are cached only when they are read. Caching a written value would be faster, but a string with half a surrogate
  pair does not survive encoding, so a hit could differ from a miss and replicas could diverge.
- **A hit needs equal bytes**, which removes the earlier objection of hidden state.

`benchmark store --projects 50 --pushes 30000 --rate 800` ran three repacking policies at once. Neither alternative was kept,
because both buy processor time with disk space. Its clones no longer make a node build bitmaps, which real ones do.

| Policy | Repacking, µs a push, two rounds | Files, MiB | Clones, MiB |
|---|---|---|---|
| Present | 375, 359 | 137 | 110 |
| An unread project waits for 128 MiB instead of 16 | 129, 126 | 159 | 133 |
| A delta window of 4 | 347, 318 | 140 | 113 |

Two ideas were judged without building them:

- **The 401 on the selector thread.** Jetty then runs all requests there first, and resumes a connection on yet another thread after
  each one that was handed off. That adds two wake-ups to a push and saves one. The servlet layer and Javalin are under 3% of a push.
- **Fewer copies of the pack.** In an allocation profile, no method of ours exceeds 4.3%, and collection is about 1% of the CPU time.

## Open

The profile after the new Raft core, at 150 pushes a second, over both sites:

| Work | Share, % |
|---|---|
| Applying entries on six nodes, of which evaluation is 11 and the RocksDB batch 9 | 24 |
| HTTP and the push itself | 19 |
| gRPC and streams between sites | 16 |
| Repacking, of which the delta search is 9 | 16 |
| Raft messages, the log and its sync | 15 |

The factor of three is missed, and no design that we know reaches it. The skeleton that suggested it had no second site, evaluation,
object checks or repacking, which are most of this table. A push still causes over 100 context switches, because at these rates six
shards give nearly every push its own entry at each site and its own call between them. Fewer shards or a longer wait before a delivery
would batch more, at the cost of uneven leadership or replication lag. Half of an idle node's time is now gRPC and HTTP, mostly for the
heartbeats between sites and the load balancer's checks.
