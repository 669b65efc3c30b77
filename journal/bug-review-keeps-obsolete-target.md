# Open: review keeps obsolete target

**Found by:** an independent tester, a model.

**Symptom:** A review can keep a target that was merged, deleted or renamed, so it cannot merge or its merge misses `main`.

**Cause:** `MergeService` retargets once, and only if the merge deleted the branch. Only a later deletion has a test.

**Fix:** Not attempted yet.

**Test:** `ReviewTargetTest`, expected to fail.
