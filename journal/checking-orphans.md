# The history checker with orphans

## The problem

The checker paused its clients and waited for convergence before it killed a primary. So it never met an orphan, a rescue or a former primary that
kept writing, and an independent reader (a model) found that it excused two things for a whole run after any rejoin.

## Options

| Option | For | Against |
|---|---|---|
| A separate workload and oracle for disasters | Simple, with no change to the existing checks | Merges, leases, LFS, provisional branches and stock Git would never be orphans. |
| Teach each check about two histories | Exact | Ten checks would each need the rules of the rescue. |
| **Reduce the history, and check the rescue separately** | The existing checks stay as they are, and one class holds every excuse. | The lost site's reads during its fork are not checked. |

A **fork** runs from a pause in which all sites converge until the lost site has rejoined. The clients work throughout it. The pause only fixes the time
before which nothing can be an orphan; a margin in seconds would fail behind a cut of the link. `SurvivingHistory` turns that site's acknowledgements in the fork
into unknown outcomes, except for the kinds that a rescue must keep unchanged. `RescueCheck` finds each of the others in a ref's history or under a rescue ref.
A refusal stays a refusal. "Nothing is merged silently" needs no new check: each ref's history must still be one chain with all of the survivor's pushes.

## The two blanket excuses

- A refusal as "rejoining" is excused only while that site rejoins.
- A second delivery ID was excused for every plain branch. It now is only for a commit that the hook has seen under two branch names, at a site that has
  rejoined, and for a deletion that both histories made.

The pause also waits for requests to merge when ready, which a seal ends. The earlier fault could have failed on that, although no run had.

## Not checked

Commit statuses, drafts and the notices of a rescue, and that a push which could be replayed was not only saved.

## Runs

All on four cores of a shared machine, with one node a site and 16 clients, unless stated otherwise.

| Faults | Minutes | Operations | Faults injected | Violations |
|---|---|---|---|---|
| Lost primaries and replicas | 3 | 14,370 | 4 | 140, all of the checker: it took status 429 for a valid token |
| Those, failovers, crashes, restores and faults of the link | 6 of 8, aborted without a final check | | 23 | 1: [`site rejoin` answered 500](bugs/rescue-wrong-answers.md#two-later-finds) in a cut |
| Switchovers and cuts, 12 clients | 2 | 3,786 | 14 | 1: a local write was refused. The shard of a one-node site had applied nothing for 10.7 s, beginning just before a cut and not during a handover. A second cluster on the same cores did not stall. Probably [a push of 2,100 refs](bugs/large-push-times-out.md), rather than [RocksDB](apply-stall.md). |
| As the second, 12 clients | 20, stopped without a final check | 34,305 | 87 | 1, of the checker: a hook's deletion answers 202 in a cut |

The second and the last run also selected moves of projects, and the last recorded none. A run ends only after each selected kind, so it would never have ended.
[A later run](rejoin-time.md#runs) reached its final check after 26 minutes. The web forms' sessions end with a rejoin, and the checker does not sign in again.

| Test | Runs after the fixes |
|---|---|
| `FailoverHistoryTest` | Five passes in a row, in 151, 131, 220, 130 and 179 s, on three commits. It had also passed once before them. |
| `OrphanHistoryTest` | Two passes, in 224 and 324 s, on a starved machine |
| `PromisesUnderFaultsTest` | Two passes |
| `ShortRetentionTest` | One failure beside a second cluster, at a load average of 193: a final read found no majority. Then one pass. |
