# Old nodes served beside a site that was restored without them

**Found by:** an independent tester, a model.

**Symptom:** Two nodes excluded a third and then failed. The site was restored on the third alone. The two started again with their
disks, became ready, and acknowledged a push that the restored site never got.

**Cause:** The restored node refused them as non-members, which counts as silence. A peer site refused their calls as those of an old
incarnation, which counts as a cut. Neither refusal stopped anything.

**Fix:** Both now tell the old nodes, which store it and stop serving.

- The topology has the time of the site's last restore. A restored node answers the ping of a non-member with an earlier time, and that
  node writes `replaced-by-restore` and stops every shard.
- The reply to a heartbeat has the highest incarnation of the caller's site, even if the caller is no longer a member. A site that hears a
  higher one than its own refuses users until `legate site recover`. It must not recover by itself, which would fence the restored
  site. Peers send requests to nodes of the current incarnation first.

Naming the backup's lineage as abandoned, as a forced recovery does, was rejected. Older backups have none, a backup cannot name the
lineages that came after it, and a shard without a restored member would never ask.

**Wrong guesses:** A rehearsal on a live node's address, or one that reaches a live peer, looks exactly like a real restore. The live site
then stops with an error, changes no data, and the runbook undoes it. Restored nodes never call the nodes that they omit, so an
isolated rehearsal has no effect.

**No fix exists** for old nodes that reach nobody who knows. Their disks and the messages that they receive are the same as after a
power failure during a cut without any restore, in which they must take writes. For the same reason, they can serve between their start
and a late first answer. The runbook therefore says to wipe or fence them first.

**Limit:** Two restores of which neither descends from the other are ordered by the wall clock. If that is wrong, only a peer site stops
the old nodes. If the old disk of the earlier restore then returns, it stops the current nodes that it does not list.

**Cost:** A site whose disks are rolled back to before a recovery now waits for `legate site recover`. It used to serve without replicating.

**Test:** `LineageTest.nodesThatRestoreOmittedFormNoMajority` and `ReplacedSiteTest`.
`LineageTest.oldNodeThatReachesNobodyAcknowledgesNoWrite` is expected to fail.

## Gaps in that fix

Independent testers, which were models, found these. Each test was seen to fail.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Old nodes kept serving if new machines took their names. | Only the pings of non-members were checked. | A ready node checks every ping. One old disk never becomes ready, so a fast clock cannot make it stop the members. | `LineageTest.oldNodesStopAlthoughRestoreReusedTheirNames` |
| A replaced site had a healthy status and no alert. | Only refusals and the log had the reason. | The status has `replacementReason`, and `legate_site_replaced` raises an alert. | `ReplacedSiteTest` |
| `recover-admin` at a replaced site required `site recover`, which required a token. | The restore count was ignored outside a recovery. | It starts one at a replaced site. | `ReplacedSiteTest` |
| `site recover` waited silently. | It ignored `recoveryWaitReason`. | It prints each reason once. | `SiteRecoverTest` |

**Cost:** A member that returns with a disk from before a restore must be wiped even if that disk holds no shard.

**Fixed.** Old nodes also stop once the [witness](../witness.md) has their seal, without reaching any node. What they acknowledge while they reach nothing is rescued by a rejoin. See `WitnessTest.runningNodesStopOnlyOnceOtherDisksHaveSealedThem`.
