# A later import undid edits in Legate

**Found by:** an independent tester, a model.

**Symptom:** After any change of a rule at the source, a pass replaced the rule that an administrator had tightened. It also restored a removed user whom the source had demoted.

**Cause:** `AppliedSettings` compared only the source's old and new value.

**Fix:** Before it replaces a setting, `AccessWriter` compares Legate's value with the hash of the applied one. An edited rule gets the conditions of both
(`RuleSetting.addConditions`), and a lowered or removed grant is not raised. Each case prints a line.

**Rejected:** Leaving an edited rule alone. It would miss a condition that the source adds.

**Cost:** Up to three list requests in a pass that changes something. A rule that an administrator has relaxed gets the source's conditions back when the source changes it.

**Open:** The API shows a collaborator's effective permission, so a lowered grant goes unnoticed while a team gives that user the former one (read, without a test).

**Test:** `GitHubImportTest.laterImportKeepsTheEditsInLegateAndAddsTheConditionsOfItsSource` and `laterImportFollowsItsSourceWhereLegateHasNoEdit`.
