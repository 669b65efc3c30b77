# One rescue

## The problem

A retired site's late records and a rolled-back site's second history were rescued by separate code: one by records
(`Retirement`, `ReviewRescue`), one by rows (`HistoryRescue`, `DivergedReviews`), and the catalog by five further classes. Each
omitted something else. The first ignored the catalog and protection, and kept no approval or successful status. The second gave
every review a new number and dropped releases, statuses, drafts and all but the last revision. Neither replayed a branch, so each
developer had to fetch a rescue ref. With promotion, a whole primary's work can become orphans, and that is the common case.

## Options

| Option | For | Against |
|---|---|---|
| Only rows | Needs no log. Refs, reviews and comments name their record. | A row cannot show a deletion: a revoked token, a removed rule. The compiler cannot demand a decision for a new table. |
| Only records | Exact, and an exhaustive switch covers each kind of change. | Fails if the log is trimmed, which happens when the primary's history is older than the retention. |
| Evaluate the original commands again | Every rule is checked. | Commands are not stored, and new numbers and IDs would be issued. |
| **Records, with rows converted to records** | One rescue at the primary; the rare path is only a reader. | The reader must follow new tables. |

The last was built. The site converts a record to an `Orphan`, adding what only its copy knows: the last value of a setting, whether a
revocation was undone, the revision that a comment names. The primary writes one record for each, with a marker of the hash.
`ReviewRescueTest` runs each case from the log and from rows.

## Decisions

- **Stamps stay.** A stamp identifies a revision, comment or event in both histories, whose numbers can collide. The former rescue by
  rows gave each copy a new stamp, and so needed a table of copies.
- **A review is merged by events.** The first design adopted a version only if it followed the primary's directly. One unrelated write
  at the primary, such as a label, would have turned all later revisions into rescue refs. Each event is now a compare-and-set against the
  last event of its kind.
- **One outcome for each record.** A record does not say whether its push was atomic, and a merge deletes its source in the same record.
  Deciding each ref alone would delete the branch of a review whose merge was not kept.
- **The version is compared, not only the ID,** so a branch that was changed and reset is not replayed.
- **Restrictions go first, in a pass of their own.** Otherwise a push that preceded its branch's protection would be replayed, although the
  branch is protected by the end of the same rescue.
- **Settings are ordered by logical time.** A hash alone does not stop a lagging copy from repeating a purge: the copy that also has the
  withdrawal sends nothing for the purge, so the purge has no marker.
- **Markers are replicated.** The former table was site-local, and would have been lost at the next promotion.

## Wrong guesses

- Comparing a transfer by its catalog version failed for two histories of one stream, where both had a transfer at one version.
  The whole row of the previous transfer is compared.
- A project whose ID the primary had given to an account was recreated, but stayed empty: a rejoin visits only the primary's project IDs.
  The catalog's rescue now rescues such copies itself.
- That rescue still lost the project's pushes, as `CatalogRollbackTest` showed: a replica had applied them under the account's ID, so they were no orphans.

## Repeated requests, names and credentials

| Problem | Rejected | Built |
|---|---|---|
| A repeat of an orphaned request existed twice. | Dropping every such orphan loses the replies to it. Merging two reviews needs new numbers for revisions. | The orphan carries its request ID and result. It is skipped only if no later orphan uses it, and gets no marker then, because another sealed site can have a reply. |
| An orphaned project's clones pushed to the project that has its name. | Notices to everyone who could read it would reach whole organizations. | A push that brings a new root commit is refused while the rescued project exists. |
| A rescue by rows compared two sites' clocks to guess which credential was revoked. With 60 s of skew it kept the revoked token, or removed a new one. | Removing all that the copy lacks also removes the operator's new token. | The revocation's row names the credential. |

The first version skipped an empty orphaned project like a comment. The rejoined site then kept a copy that no catalog named, whose outbox never drained. It is now recreated as deleted.

## Known from the source, and not fixed

Each needs two or three rare faults together, and none was reproduced.

| Problem | What a fix needs |
|---|---|
| A project whose ID was reused loses its saved rows before the renumbered copy has arrived. That loses data if the primary is lost just then. | Its admission must wait for that of another project, which can be in another shard, or one that the site does not subscribe to. |
| The notices of a rescue are lost with a primary that has not published them. The rescue refs stay. | The notices must be in the record. Repeating the rescue does not help, because its markers are replicated. |
| A rescue by rows takes trimmed records for shared ones after a rollback that the witness missed, and so can miss a revocation. | A hash that outlasts trimming. Refusing instead would stop every rejoin from a copy that is older than the retention. |

## The simulator

`Simulation.runWithFailovers` and `ModelSearch.searchFailovers` run the real state machine and the pure decisions of the drivers. The loops of the
drivers are mirrored in `SimulatedPromotion` and `SimulatedRejoin`, so only cluster tests cover the real ones. The simulator found that:

- A site that only a competing history had admitted could never rejoin.
- A restored project with a later fence than its catalog blocked a promotion for good.
- Two candidates that took one incarnation broke an invariant, instead of getting a refusal.

Each of these bugs was planted alone, and run with the seeds 0 to 39:

| Planted bug | Failing seeds |
|---|---|
| A copy with orphans is adopted | 31 |
| A ref update that cannot be replayed is dropped | 23 |
| Protected refs are replayed | 12 |
| Revocations are not replayed | 12 |
| The candidate does not wait for the survivors' records | 8 |
| Comments are dropped | 7 |
| Every promotion takes the same span of review numbers | 7 |
| `Senders.mayRelay` ignores the fence | 0 |
| `Senders.isOrphan` ignores the seal | 0 |
| An approval moves to another revision | 0 |

Whether other guards mask the first two survivors was not examined. The simulator has no check for the third; `ReviewRescueTest` has the case.

## Missing content

A recovery asked its peers once for LFS objects, and never for the commits of revisions. `ContentRepairer` instead derives what is missing from
the rows, after each snapshot, admission and election, and asks again with a growing delay. A stored list was not needed, and could
itself be outdated. A lost revision is sent as an ordinary record that only stores objects, which needed no new transfer.
Looking up every review ref in each advertisement would cost one index lookup for each revision and fetch, so the
result is cached for each prune epoch. A branch with a lost commit stays advertised: hiding it would make a pruning mirror delete what may be the last copy.
