# Open: rename changes approvals

**Found by:** an independent tester, a model.

**Symptom:** A branch rename lets a pusher approve their own code and override CI, and voids valid approvals.

**Cause:** `Contributions` reads only the history of the new name, where the rename looks like a push. `VoteCounter` compares the
old and new names of a target.

**Fix:** None was attempted, for lack of time.

**Test:** `pusherStaysAContributorThroughRenames`, `renamingTheSourceMakesNobodyAContributor`,
`approvalCarriesOverAfterTheTargetIsRenamed` in `MergeRuleEnforcementTest`, expected to fail.
