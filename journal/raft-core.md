# Our own Raft core

## Problem

With Ratis, consensus was a quarter of a push's CPU time and 40% of an idle node's. Each shard had its own threads for the log,
commitment, applying and timeouts, and its own heartbeats. We had already replaced its transport, its appender, its reads, its
snapshots and its log repair, and set five of its private fields by reflection. No simulation could run what was left.

## Options

| Core | Verdict |
|---|---|
| Ratis with a leaner transport | [Tried](consensus-cost.md#hand-offs). The remaining threads and the timer of each follower are not behind any interface. |
| MicroRaft | The fastest of our prototypes, and it leaves storage and transport to its user. Its heartbeat period and timeout are whole seconds, and we need a failover within one. |
| SOFAJRaft | Our prototype had 940 threads and 3 GB RSS with 64 idle groups. It pins old versions of Netty, RocksDB and Protocol Buffers. |
| jgroups-raft | A protocol in a JGroups stack whose elections follow that stack's views, so each shard would need a channel. Not prototyped. |
| Aeron Cluster | One log for each cluster, and no changes of membership since version 1.41. Judged from its documentation. |
| **Our own** | Chosen. [Recovery](recovery-before-voting.md) and [exclusion](exclusion.md) become rules inside the core instead of filters around it. |

We looked at jgroups-raft and Aeron only after ours was written.

## Design

`RaftMember`, `Leadership` and `RaftLog` decide without I/O, threads or a clock. `MemberRunner` runs each step under a lock, on the
thread that has its input.

- **No event loop.** A loop must not wait for a sync, so it needs a hand-off to a writer and one back. The transport already has a
  thread for each call, which now appends, syncs and acknowledges by itself.
- **No shared log.** Writing and syncing all logs is under 5% of a push. At 100 pushes a second over six shards, two syncs rarely
  overlap, so sharing would save little of that. We did not build it. Separate logs also keep Ratis's file format, so format 3 needs
  no migration and the disk fault tests apply unchanged.
- **No heartbeats of a shard's own.** The health ping carries them, and its round is the only timer. The interval rose from 67 to 100 ms.

## Measurements

`benchmark compare --cores 3 --projects 50 --slice 1s` ran e22320f3 and its parent, which has Ratis, at the same time on one
8-core VM. There were three runs of five alternating rounds, with either build first. The table has the new core over Ratis.

| | Three runs | Context switches, first run |
|---|---|---|
| CPU time of a push | 0.84, 0.83, 0.85 | 141 to 118 |
| CPU time of a fetch | 0.88, 0.90, 0.87 | 23 to 19 |
| CPU time of an idle node | 0.71, 0.68, 0.68 | 588 to 362 a second |

In the first run the p99 of a push was 159 to 230 ms, against 209 to 359 with Ratis. Most of a fetch's gain is the saved heartbeats.

## Checks, and what they found

`RaftSimulation` runs the real members under lost, late and reordered messages, torn writes, crashes, rollbacks, snapshots,
exclusions and replacements. It checks Raft's guarantees and reads, and then that the group converges. It finds two planted defects.

- **A deadlock, in 7 of 1,500 seeds.** Only a node that was joining or leaving had the newest log, and the recovering members would
  vote for nothing older. We let such a node stand, and 8,000 seeds passed.
- **That fix lost writes.** The [exhaustive search](exclusion.md) found the traces, and the random one did not. A member with an old disk
  asks only members what it had promised. So a candidate outside the membership is no witness of a vote, nor such a leader of an
  acknowledgement. It now needs the vote of every member and commits nothing. A narrower rule, that only old members may stand, lost a
  write too.

Random schedules check liveness well, and a rollback at one exact moment badly.
