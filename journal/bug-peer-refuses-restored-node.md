# A peer refused a restored node whose name was once removed

**Found by** an independent tester, a model.

**Symptom.** The primary was restored on one node that it had replaced earlier. Its recovery waited until the replica was restarted.

**Cause.** A restore readmits the names that the operator lists, but `PeerLink` only added to its set of removed nodes.

**Fix.** A name leaves the set when a ready node lists it as a member, unless a node of a later incarnation, or a ready one of the same,
reports its removal. A removed node that runs on its old disk is never ready.

**Cost.** While no other node of its site is ready, the peer trusts a node at a configured address about its own membership, as it
already did after a restart.

**Test.** `ReplacedSiteTest.restoreReadmitsRemovedNodeAndNodeKeyRecoversReplacedSite`, seen to fail.
