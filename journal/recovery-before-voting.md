# Recovery before voting

## Problem

Raft assumes that a disk keeps what it synced. Stop C, commit on A and B, stop both, give B an old or
empty disk, and start B and C: they elect a leader without the write. A prototype lost entries this way
with both Ratis and SOFAJRaft.

## Options

| Option | Verdict |
|---|---|
| An ID on each disk | Catches an empty disk, not an old one. |
| Rejoin as a non-voter until caught up | Needs a leader, so a site that restarts all at once never recovers, and needs a second protocol for that case. |
| Ask the other members, then act as if their highest term and log were one's own | Chosen. One rule covers both cases, and the election stays Ratis's. |

Only the third was built. It is `RecoveryGuard`, a filter on Raft's messages. The first sketch filtered
only votes. That is not enough: a node that forgot term 6 would acknowledge entries from a paused leader
of term 5. It also has to stay out of read quorums.

The price is availability. With one node down, restarting a second stops their shards until the first
returns, where plain Raft would continue.

For the operator's override we first planned a jump in the term, on which the other members would
discard their state. Then a restore run by mistake on one node of a live site would have erased the
other two. A lineage ID makes the two sides ignore each other instead.

## Two old disks

Stop C, commit on A and B, and roll both back. The write is on no disk, and the comparison passed, because old logs
look like those of members that were merely behind. Waiting is still better, since the operator may have the
current disks. That needs evidence from C.

| Evidence | Verdict |
|---|---|
| C has a committed entry that both lack | Proves only one rollback; the other member may have lagged. |
| The commit index that C last saw at each member | Misses a shard that was idle between the copy and C's stop. |
| A count of starts | Misses a snapshot of a running machine. |
| A counter that each recovered member syncs every two seconds, and the others remember | Chosen (`DiskGenerations`). It costs one small file write for all of a node's shards. |

The counter stands still during recovery, or an old disk would overtake what C remembers while C is down. A node
keeps what it witnessed after a shard has moved away: two old disks that still name it as a member would otherwise
take it for one that was wiped, and restart the shard's old history.

A copy taken after C's last contact remains undetectable. The three disks are then exactly those of a site that
lost power at that moment.

## What reading Ratis 3.3.1 found

| Finding | Response |
|---|---|
| The read index skips the heartbeat while the commit index is unchanged (`ReadIndexHeartbeats`), so a paused, deposed leader can serve an old state. Read in the source, not reproduced. | Our own quorum check. A follower counts itself, so it needs one round trip instead of two. This also avoids RATIS-2872. |
| RATIS-2906: entry 0 can be acknowledged before its flush. | Entry 0 is always a membership entry. Flushes are ordered, so no data is acknowledged before it is durable. |
| RATIS-2902: queued log writes during a snapshot installation. | Ratis never installs one. The member is closed, imports it, and reopens. |
| A repeated append is acknowledged from the cache, flushed or not. | Appends are serialized, and checked against the flush index. |
| The leader never lowers a follower's match index. | Our own appender. |
| The directory of a new segment is not synced. | Synced in the state machine's flush hook. |
| After a restart, whatever is in the page cache counts as flushed. | The open segment is rewritten before the member opens. |
| `NotLeaderException` also fails entries that are already in the log. | Treated as an unknown outcome, and retried under the same batch number. |
| A leader commits only what it has flushed itself, and keeps sending heartbeats while its disk hangs. | `StallDetector` transfers leadership once a quorum is ahead of the leader. Closing the member after 5 s, the first response, is now the fallback: it also fired when every disk was slow. |
| A closing log frees its write buffer after 3 s, even if its worker is still in a system call. | `RatisPatches` makes it wait for the worker. |
| The applier's wake-up is lost if it arrives just before the wait, for up to 100 ms. Read in the source, not reproduced. | Replaced by a signal that is retained. |

## What the tests found

The test that makes two nodes' writes fail (`prlimit --fsize=0`) hung after the restart. Ratis writes its
term to a temporary file and renames it on close, even if the write failed, so a full disk leaves an
empty `raft-meta` and the member never opens again. We had read that class's callers and missed it. The
file is now rebuilt, which is safe only because the guard assumes that every vote was forgotten.

The history checker found a permanent outage: both followers needed a snapshot, each closed its member to
import one, and the download waited for a confirmed leader, which needed one of them. Any recovered member's
applied state is committed, so it is now a valid source. A member also keeps its standing as a witness across
a snapshot; it had been treated like a lost disk.

With an injected hang of `fsync`, a large push to an idle shard never ended: it waited for the leader's copy of the
pack, and no log entry revealed the stall. That wait is now bounded by the time that the majority took.

gRPC kept failing calls to a node that had just started, from its cached connection failure. Channels
now dial again on the next call.

## Exactly once

Request IDs cover only commands that write a record, and a refusal after an interrupted attempt would
still have meant "outcome unknown". Numbering the batches of each proposer costs one more key per entry,
and makes every retry safe and every refusal final. That is why no push fails when a leader dies.
