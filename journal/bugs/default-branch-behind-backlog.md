# A topic branch became the default while `main` was in transit

**Found by** an independent tester, a model.

**Symptom.** The branch was protected, and its author's next push was refused.

**Cause.** The replica decided from its own refs that the default branch was missing.

**Fix.** The command names the missing branch, and the primary refuses it if that exists.

**Cost.** None.

**Test.** `ProjectSettingsAcrossSitesTest.branchThatOvertakesMainDoesNotBecomeTheDefault`.
