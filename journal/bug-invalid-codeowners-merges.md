# Open: invalid CODEOWNERS merges

**Found by:** the developers, models.

**Symptom:** An invalid CODEOWNERS line merges, and then blocks the review that repairs it.

**Cause:** `MergeChecker` validates only the target's file.

**Fix:** None was attempted, for lack of time.

**Test:** `reviewCannotMakeCodeOwnersInvalid` in `MergeRuleEnforcementTest`, expected to fail.
