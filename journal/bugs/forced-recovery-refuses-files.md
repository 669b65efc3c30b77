# The survivor of a forced recovery stored no files

**Found by:** an independent tester, a model.

**Symptom:** After `force-recovery --accept-data-loss`, each pack and LFS object was refused with "cannot store the upload on
a majority of nodes", so the recovery from the peer stalled.

**Cause:** The recovery shrinks the Raft group to one member, but uploads counted their majority over the three nodes in the
topology.

**Fix:** Uploads count over the members of the Raft group, and over both lists during a change. `force-recovery` plans from
those members too.

**Cost:** None.

**Test:** `ForcedRecoveryTest.storesFilesBeforeTheLostNodesAreReplaced`.
