# Open: merge ref omits parent

**Found by:** an independent tester, a model.

**Symptom:** `refs/pull/N/merge` omits the open parent of a stacked review.

**Cause:** `MergePreviews` replays only the head on the target.

**Fix:** Not attempted yet.

**Test:** `StackMergeTest`, expected to fail.
