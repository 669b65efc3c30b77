# Open: reports disagree with merge rules

**Found by:** an independent tester, a model.

**Symptom:** `gh pr checks` and the approval badges in lists can disagree with the merge rules.

**Cause:** The rollup does not use `RequiredStatuses`, and the badges compare only revision numbers. The badges have no test.

**Fix:** None was attempted, for lack of time.

**Test:** `rollupIgnoresTheAuthorsSuccessAfterAFailure` in `MergeRuleEnforcementTest`, expected to fail.
