# A tree entry with the mode 1100644 stopped a project's repacks

**Found by** an independent tester, a model.

**Symptom.** After a prune or a purge every repack failed, so a purged secret stayed in its pack.

**Cause.** Git and the ingest accept the mode, but JGit's walk for the full repack refuses it.

**Fix.** The full repack then copies all objects without a walk. **Cost:** that pack has no bitmaps.

**Test.** `PruneTest.prunedObjectsLeaveTheDiskDespiteAnOverlongFileMode`.
