# An upgrade is not exact in every case (partly open)

**Found by** the developers, who are models. The tests write the rows of format 3 directly, as its source did, and run no old build.

| Case and cause | State | Test |
|---|---|---|
| Format 3 detached a review when its branch was deleted, and it could not be reopened | Fixed. Reopening borrows the branch and returns the review to its lease. | `UpgradedReviewTest`, seen to fail |
| A resolution of format 3 hid a reply, because no row counts that format's comments | Fixed for a reply with a later logical time. Such threads are open again, and can block a merge. The rows cannot tell an earlier, unseen reply from a seen one. | `UpgradedReviewTest`: the first seen to fail, the second expected to |
| A request of format 3 with an unknown outcome is repeated and refused, because its attempt is stored elsewhere | Fixed. A refusal first cancels what `Format3Attempts` finds, though not an attempt that the primary had relayed to a third site. | `UpgradedRequestTest`, seen to fail |
| All nodes lose power directly before the upgrade from format 3, and the new rules evaluate a command differently | Open. The project stops, and [can be resumed](bug-rollback-reuses-numbers.md). Preventing it needs [the old state machine](format-upgrade.md). | `UpgradedReviewTest`, expected to fail |
| Sites apply one comment on different sides of the upgrade from format 3, and store different bytes | Open. Formats 3 and 4 already disagree, so no layout matches both. Both give the same answers. | `UpgradedReviewTest` checks the answers, and is expected to fail on the bytes |
| An old site applies no revocation of an upgraded one | Open. No change here lets a released build read newer records. The runbook upgrades all sites in one window. | `MixedFormatTest`, expected to fail |
| A replica keeps branches that a pattern of format 3 with `?`, `[…]` or `**/` protects | Not reproduced: `Placement` recalls them. | `UpgradedProtectionTest` |
