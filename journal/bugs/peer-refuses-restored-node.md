# A peer refuses a restored node whose name was once removed

**Found by** an independent tester, a model.

**Symptom.** The primary is restored on one node that it had replaced earlier. Its recovery waits until the replica is restarted.

**Cause.** A restore readmits the names that the operator lists, but `PeerLink` only adds to its set of removed nodes.

**Undone fix.** In `1d150004`, a name left the set when a ready node listed it as a member and no other reply contradicted that.
A new tester, a model, ran `force-recovery` on a removed node's old disk and paused the live nodes for 8 s. The replica readmitted the
removed node, which then stopped the live primary. That was worse. Another attempt needs proof that a restore followed the removal.

**Mitigation.** The recovery's wait reason, in `legate site status`, now says that the peer refuses the node, and to restart the peer's nodes.
`backup restore` does not refuse the name: it cannot know of a removal after the backup, and a site without peers can use it.

**Tests.** `ReplacedSiteTest.restoreReadmitsRemovedNode`, which is expected to fail. `nodeKeyRecoversReplacedSite` checks the wait reason and the restart.

**Fixed.** A peer accepts a removed name again once that node reports a restore. That is now harmless, because a restored node replaces nothing by itself.
