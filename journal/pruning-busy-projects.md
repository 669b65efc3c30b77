# Pruning a project that is never idle

## Problem

A prune named the log position at which its reachability was computed, and any later record refused it. The next attempt came a day later. A project
with 100 pushes a second has a record in flight at nearly every moment, so neither its retention nor a purge could be expected to finish.

## Options

| Option | Result |
|---|---|
| Retry quickly | It succeeds only in a gap between records, and each attempt walks the project. |
| Hold the project's writes for the last round | Every path that writes would need a retry, and a failed leader would leave the hold. |
| Hide the objects from writes first, and from reads later | It needs a second kind of tombstone in the locator, in snapshots and in project moves. |
| Let the state machine read the later records' payloads | A payload is deleted once it is delivered, and a site without peers stores none. |
| Record what the last few records use | Chosen. |

A plan holds every stored object that reaches one of its objects. A later record can therefore need one only by naming one: as a tip, as a required
object, or in its own payload. The planner starts a `PruneWatch` before its last round. Until the prune, each record adds those IDs to the log's state, and the
prune commits if it has none of them. The state machine cannot list a pack file, so one ends the watch, as do more than 1,024 IDs.

## Cost and limits

A prune takes one more Raft command. Other records pay nothing, except between the watch and the prune.

Only a refused or full plan is repeated after ten minutes. Repeating every successful one would have made a busy project repack fully all day,
because each trim unpins more objects. So at most 5.7 million objects a day leave a project. A project that gets a pack file every few milliseconds is still not pruned.

Repacking needed no change: it depends on tombstones, not on the log position. `PruneAcrossSitesTest.prunesAndRepacksAProjectThatIsNeverIdle` checks both
with 16 clients that push in a loop. It does not prove the watch: with the watch ignored it passed too, in one run of 100 s instead of 11, because its retention of a second retries
twice a second and the clients pause for 50 ms. `PruneTest.watchLetsAPruneCommitAfterUnrelatedPushes` is the test of the watch, and the refusal before it was read, not seen on a cluster.
