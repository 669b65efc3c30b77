# An import kept the weaker of a ruleset and a branch protection

**Found by:** an independent tester, a model.

**Symptom:** A ruleset froze a branch and named the app of a status. The branch's protection gave it mergers, and let every writer report the status.

**Cause:** `AccessPlan.Rule` overwrote its mergers and reporters.

**Fix:** It intersects them. The import also prints `allowed_merge_methods`, and a ruleset whose refs writers could push to. A ruleset without merge commits requires linear history.

**Cost:** None.

**Test:** `GitHubImportTest.protectionLiftsNoConditionOfARuleset`.
