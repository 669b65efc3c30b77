# Open: merge ref omits parent

**Found by:** an independent tester, a model.

**Symptom:** `refs/pull/N/merge` omits the open parent of a stacked review.

**Cause:** `MergePreviews` replays only the head on the target.

**Fix:** None was attempted, for lack of time.

**Test:** `mergeRefContainsTheOpenParent` in `MergeRuleEnforcementTest`, expected to fail.
