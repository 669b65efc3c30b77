# Open: comparison hides removed line

**Found by:** an independent tester, a model.

**Symptom:** A comparison of revisions across a rebase can hide a line that the author removed.

**Cause:** When an edit of the target has no exact match, `RebaseFilter` discards the diff between the heads.

**Fix:** None was attempted, for lack of time.

**Test:** `comparisonShowsALineRemovedDuringARebase` in `MergeRuleEnforcementTest`, expected to fail.
