# An upgrade is not exact in every case (partly open)

**Found by** the developers, who are models.

| Case | State |
|---|---|
| All nodes lose power directly before the upgrade, and the new rules evaluate a command differently | The project stops, and [can now be resumed](bug-rollback-reuses-numbers.md) unless it is the catalog. Preventing it needs [the old rules](format-upgrade.md). This case was not run. |
| A replica keeps branches that a pattern of format 3 with `?`, `[…]` or `**/` protects | Not reproduced: `Placement` recalls them. `UpgradedProtectionTest` shows that. |
| A request of format 3 with an unknown outcome is repeated afterwards | Open, not attempted. The changelog says to repeat it first. |
| Format 3 hid a reply, or detached a review | Open, not attempted. |
| Sites apply one comment on different sides of the upgrade from format 3 | Their stored bytes differ. `ReviewView` reads both forms. |
| An old site applies no revocation of an upgraded one | It cannot read the new records. The runbook upgrades all sites in one window. |
