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

## The model

`GroupModel` runs the real `RecoveryGuard`, `ExclusionRules` and read quorum under random schedules, with delayed and lost
messages, reads, snapshots, one replacement by joint consensus, and rollbacks. It is a random search, not an exhaustive one, and
it checks no liveness. Each rule is shown to be necessary:

| Rule left out | First failing seed |
|---|---|
| No entries to the excluded member | 1 |
| No skipping before `CONFIRMED` | 565 |
| The excluded member does not stand for election | 598 |
| No skipping after `REVOKED` | 718 |

The third rule is new. The earlier search let a member ignore its own exclusion, because its log could never be new enough to
win. A snapshot gives it such a log.

## What the real cluster added

- A new leader took a member that it had never asked for one that answers, and ended the exclusion. Revocation now needs an answer.
- A wiped node copied the catalog, and then looked for a leader or a newer copy before it created its log. With the third node down
  there was neither. A copy that is as new now suffices.
- `force-recovery` must lift an exclusion, or the two survivors never exchange a vote. A restore clears it, because the new site
  may have only two nodes. For the same reason a shard does not shrink to two members while one of them is excluded.
