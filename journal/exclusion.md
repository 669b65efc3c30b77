# Restarting while a member is down

A restarted member [needs the reports of both others](recovery-before-voting.md), because its disk may be old. With one node
down, a restart of a second therefore stopped the site until the first returned.

## Options

| Option | Result |
|---|---|
| Trust the report of a live leader | Loses writes: the leader may have been deposed by the other two. |
| Trust the restarted member's own membership | Loses writes: an old disk has an old membership. |
| Remove the silent member from Ratis's configuration | Deadlocks with the recovery floor. |
| **Keep three voters, and exclude one in four log entries** | Chosen. |

The first three were rejected by an earlier bounded search, which had atomic elections and no reads, snapshots or replacement.

`EXCLUDED` stops entries and vote requests to the member. `CONFIRMED` follows its commit, and only it permits a restart to skip
the member. `REVOKED` withdraws that permission, and `INCLUDED` follows its commit. A member obeys the last phase in its log,
committed or not.

## The random model

`GroupModel` runs the real `RecoveryGuard`, `ExclusionRules` and read quorum under random schedules, with delayed and lost
messages, reads, snapshots, one replacement by joint consensus, and rollbacks. Each rule is shown to be necessary:

| Rule left out | First failing seed |
|---|---|
| No entries to the excluded member | 1 |
| No skipping before `CONFIRMED` | 565 |
| The excluded member does not stand for election | 598 |
| No skipping after `REVOKED` | 718 |

The third rule is new. The earlier search let a member ignore its own exclusion, because its log could never be new enough to
win. A snapshot gives it such a log.

## The exhaustive search

`GroupSearch` visits every state within bounds on elections, restarts and new entries. A restart keeps the disk, rolls it back to
any prefix of its log, or installs a snapshot of any committed prefix. Votes, appends, commits and comparisons of logs are separate
steps, and unbounded. In each state it checks that no committed entry is lost, that no set of statuses confirms a stale read, and
that a leader can be elected: by all nodes together, and by two that have both confirmed the exclusion of the third.

Each search starts once from each phase. The table has the states visited, in thousands. None had a violation.

| Nodes | Elections, restarts, entries | `INCLUDED` | `EXCLUDED` | `CONFIRMED` | `REVOKED` |
|---|---|---|---|---|---|
| Three | 2, 2, 2 | 4,297 | 831 | 1,924 | 7,533 |
| Three and a replacement | 2, 1, 1 | 2,533 | 310 | 371 | 1,297 |
| | 1, 2, 1 | 607 | 298 | 503 | 1,304 |
| | 1, 1, 2 | 1,471 | 403 | 624 | 3,835 |
| | 2, 1, 2 | 32,118 | 4,279 | 6,631 | not finished |

`GroupSearchTest` uses smaller bounds, which `-Dmodel.elections`, `-Dmodel.restarts` and `-Dmodel.entries` raise. The check that no
follower drops a committed entry was added after these runs. The search has no delayed requests, which `GroupModel` covers, and does
not roll a disk back to entries that were truncated since. That a leader can be elected does not prove that one will be;
`RaftSimulationTest` checks that with random schedules.

### What it found

The exclusion rules held. All findings concern a replacement, and the random model had missed them. A restarted member asks
only the members that it knows, so a joining or leaving node cannot be the witness of a forgotten vote or entry.

| Who may stand for election | Result |
|---|---|
| Old and new members | Deadlock: only the joining node has the newest entry, and the restarted leader's floor demands it. |
| The same, ignoring the reports of unlisted nodes | Lost write: a voter forgets its vote for the leaving node, and the final membership does not name that node. |
| Any node | Lost write: a voter forgets its vote for the joining node. |
| Any node, but a non-member needs every vote | Lost write: it commits with an acknowledgement that the follower has forgotten. |
| The same, and a non-member commits nothing | Lost write: the joining node alone has the joint membership, and so counts itself as a member. |
| **The same, for every node that is not in both the old and the new membership** | Chosen. Such a leader only passes its log on. |

The second rule looked right on paper, and was implemented before the search refuted it. The last two failures need two elections, so
the first bounds were too small.

## What the real cluster added

- A new leader took a member that it had never asked for one that answers, and ended the exclusion. Revocation now needs an answer.
- A wiped node copied the catalog, and then looked for a leader or a newer copy before it created its log. With the third node down
  there was neither. A copy that is as new now suffices.
- `force-recovery` must lift an exclusion, or the two survivors never exchange a vote. A restore clears it, because the new site
  may have only two nodes. For the same reason a shard does not shrink to two members while one of them is excluded.

## A second failure within the delay

The delay was 30 s for every kind of silence. A node that died, followed by a restart of a second five seconds later, stopped the site until the first returned.

The delay protects a member that is only paused or cut off: once excluded, it cannot form a majority until both others have included it. A member whose process has
ended needs both others anyway, for its recovery. So a refused connection, with 300 ms in which no peer reaches the member either, now suffices.
The first version stored that as a silence of the whole delay, which a follower kept for up to two seconds after the member's return. In `NodeFailureTest` such a follower
became the leader when a second node was paused, and excluded the returned one, which stopped the shard. The refusal is now checked when the leader decides.
A shorter delay for all silences was rejected unbuilt for the first reason. A machine that loses power refuses nothing, and still takes 30 s.

For that case `force-recovery` now runs on one running node, which calls the others. It applies the same rules as on a stopped node, so a disk that the other survivor knows to be
old still keeps the shard waiting. One difference needed care: a survivor that has not restarted never runs the step that deletes the list of lost members, and would have
skipped them at its next restart.

Three nodes on four cores, without the AOT cache, with stock Git. One node was killed, and a second 3 s later. The exclusion's confirmation was proposed 0.97, 0.92 and 0.99 s after
the first kill. A push succeeded 8.4, 6.2 and 5.4 s after the second node's start.
