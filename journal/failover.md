# Seal, rescue, admit and promote

## Problem

A stream was identified by its site alone, and the incarnation was stored in the data that a restore replaces. A restored site therefore reused
sequence numbers. Every repair of that (restore counts, frozen copies, two rescues, forks of the catalog) had states of its own: they appeared in 87
files, and caused 64 of the 291 bugs in this journal. A restored site served nothing until its last project was done. With 14,000 projects that took 72 s on
a stable link, and never ended on one that was up for 6 s and down for 8 s. No replica could become the primary.

The rules come from a bounded model of one project, and docs/failover.md describes the result. This entry records how they were fitted to the code.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| How does a record name its stream? | A new field in records, write stamps, ref history and webhook cursors; or the incarnation in the high bits of the sequence number | The high bits. About 25 places use (origin, sequence) as an identity, and all stay right without a migration. Only version vectors needed the stream's name. |
| The catalog version after a promotion | A stored counter, as the design had it; an offset in the project's state; or the primary's sequence number as before | The first plan had the offset, and a second field in each catalog record for the code that compares a record with a version. Both became unnecessary once a promoted site takes an incarnation above every known term: the sequence number then grows by itself, and the term needs no row. The cost is that promotions use up the 210 incarnations of all sites together. |
| Where is the fence? | In each shard, and copied with a moving project; or in each project | In each project. A survivor must commit in each project anyway, to point its outbox at the candidate. Moves then carry it with no code. |
| How does the candidate collect? | A transfer of its own; or the existing streams | The streams. A fenced copy has an outbox for the candidate, and the replicator already relays records of any origin, with files, parts and snapshots. |
| A sealed site in the state | A new state; or the flag of a retired site | The flag. Leases, pins, comments, closings and merges already treated a retired site as absent. |
| Where is progress? | A replicated cursor; or each project's own state | The project's state: adopted, admitted, fenced, promoted. A new coordinator reads all projects once, without the link. A cursor would have to wait for its slowest project. |
| What keeps a detached site from writing? | A check in each worker, as before; or one in the state machine | One. A detached site stamps its commands with no incarnation, and the state machine refuses them. A worker that forgets the check can no longer write. |
| Which rows return at an admission? | None, by stamping rows with an incarnation; or those that name the site | Those that name it, because otherwise a cut just after a restore would refuse pushes to all of the site's branches. Rows of the primary name the role. The origin decides that and not the receiver, because a release can cross a promotion. A rule that was added during the seal recalled nothing, so the admission takes such rows first. |
| Numbers of promoted sites | The 47 million above format 5's last span; or the upper half of each span's overflow range | The first is strictly disjoint, but leaves 25,000 numbers for each of 9 × 210 spans, which a busy project uses in a year. The second leaves 500,000. Format 5 reached it only after 45 overflow blocks in one project, or by importing such a number. |
| IDs | New widths for all; or the 11 unused values of the incarnation field, each split by 32 | The second keeps the IDs of incarnation 0 small, and leaves 2^28 for each shard and incarnation. |
| A restored primary | Promote a survivor, rejoin and switch back; or let it promote itself | Both work. Without a switchover the first cannot return the role, so a restored candidate collects its own records. |

Incarnations of format 6 start at 101 and share one field with format 5's restore counts. A second field would have been cleaner to read, but every stored
value that is keyed by the incarnation (fences of delegations, applied specifications, hooks) would have needed both.

## Departures from the model

- The model discards orphans only by installing a snapshot that contains their rescue, in one step. A real snapshot erases the rows in its first chunk. The
  first version therefore erased the copy once the primary had committed the rescue, so a loss of the primary during the transfer lost the orphans, and with two
  sites the whole project. The rows now move to a site-local table of the project, which moves and backups carry, until the admission. Receiving the new copy
  beside the old one instead would have needed a second key space in every reader.
- Replicas still trim what only the primary has acknowledged. The simulator found that a candidate and a survivor can then each need the other's snapshot.
  That needs two sites to lag by more than the retention, and it stops the promotion without losing anything.

## Measurements

One run each, with 14,000 projects of which 100 have a commit, one node a site, and both sites on four cores of a busy machine (load average about 30).
The rejoins replaced a running replica, so no project needed a transfer. The earlier figures are of a restore with three nodes a site.

| Case | Result |
|---|---|
| Rejoin on a stable link | A requested project was served locally after 0.8 s, and all after 27 s. Before: 72 s for any project. |
| Rejoin on a link that is up for 6 s and down for 8 s | All after 33 s. Before: no progress. |
| Promotion with two sites | The last project took a push to `main` after 0.6 s, and all were promoted after 3.9 s. |
| Rejoin of the former primary | All after 21 s |

Not measured: 140,000 projects, large transfers, a promotion with three sites, and pushes during either operation.

## What failed

- The first run with three sites promoted every project without its survivor. The step for the catalog stores the survivors in the site's identity, and the
  projects' step ran in the same pass with the identity from before. The tests of the state machine could not see it, and the promotion reported success in
  260 ms. A forward then waited for 20 s.
- A site that had promoted itself accepted the Promote record of its rival as the start of a new stream, and stopped on an invariant. A copy now accepts
  that record only while it is fenced or rejoining.
- The first test of whether a request to merge when ready still counts was whether its stream had ended, which also voided those of the promoted survivor.
  A site's row now says since which incarnation it has lost no record.
- The simulator restored two sites, one from a backup with records beyond its later seal. The candidate waited for those records forever, or, with the roles
  exchanged, stopped at the seal. A site that is only a source is now skipped in a project where either copy has orphans of the other.
- A wiped site reports incarnation 0, so its heartbeats were ignored as those of replaced nodes, and the primary showed no state for it.
