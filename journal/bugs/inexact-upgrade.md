# An upgrade is not exact in every case (partly open)

**Found by** the developers, who are models. The tests write the rows of format 3 directly, as its source did, and run no old build.

| Case and cause | State | Test |
|---|---|---|
| Format 3 detached a review when its branch was deleted, and it could not be reopened | Fixed. Reopening borrows the branch and returns the review to its lease. | `UpgradedReviewTest`, seen to fail |
| A resolution of format 3 hid a reply, because no row counts that format's comments | Fixed for a reply with a later logical time. Such threads are open again, and can block a merge. The rows cannot tell an earlier, unseen reply from a seen one. | `UpgradedReviewTest`: the first seen to fail, the second expected to |
| A request of format 3 with an unknown outcome is repeated and refused, because its attempt is stored elsewhere | Fixed. A refusal first cancels what `Format3Attempts` finds, though not an attempt that the primary had relayed to a third site. | `UpgradedRequestTest`, seen to fail |
| All nodes lose power directly before the upgrade from format 3, and the new rules evaluate a command differently | Fixed for most commands; see below. Otherwise the project stops, and [can be resumed](rollback-reuses-numbers.md), as [can the catalog](catalog-stays-stopped.md). | `UpgradedReviewTest`: one seen to fail, one expected to. `FrozenHistoryTest` resumes. |
| Sites apply one comment on different sides of the upgrade from format 3, and store different bytes | Open. Formats 3 and 4 already disagree, so no layout matches both. Both give the same answers. | `UpgradedReviewTest` checks the answers, and is expected to fail on the bytes |
| An old site applies no revocation of an upgraded one | Open. No change here lets a released build read newer records. The runbook upgrades all sites in one window. | `MixedFormatTest`, expected to fail |
| A replica keeps branches that a pattern of format 3 with `?`, `[…]` or `**/` protects | Not reproduced: `Placement` recalls them. | `UpgradedProtectionTest` |

## Commands of format 3

An instrumented copy of `f27a6de` ran its core tests, and stored the rows, command and records of 380 evaluations that wrote a record. The
current state machine evaluated each command on the same rows. 259 gave other bytes, including every push, mostly because each record gained a
footprint. A command of format 3 now writes no footprint, vote order or merge authorization, and 11 differ. Those release or recall a lease,
retire a site, merge, or delete a review's branch. Format 4 replaced these mechanisms, so exact results need [the old state machine](../format-upgrade.md).
The sample had no catalog command.

## Why the other cases have no fix

- A reply that the resolver had seen and one that it had not leave the same rows in format 3. Only the records differ, and they can be trimmed.
- A comment's row already has one layout at sites that applied it in format 3 and another elsewhere. Only rewriting all old rows would
  make them equal, and no check or request compares them.
- A released build refuses newer records, and cannot be changed.
