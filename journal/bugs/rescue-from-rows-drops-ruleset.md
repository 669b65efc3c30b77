# A rescue from rows dropped a new ruleset

**Found by** a tester (a model), on real processes.

**Symptom.** An organization got a ruleset after the primary's backup, and its record was trimmed. After a restore and a rejoin the ruleset was gone, and nothing listed it.

**Cause.** `OrphanRows` rebuilt restrictions from the rows of revocations, and a ruleset writes none.

**Fix.** It sends each ruleset whose version may follow the fork. The primary creates it, or lists the edit if it has that ruleset.

**Limit.** Such a rescue also brings back a project's protection rule that the primary has removed since the fork. A rule names no record, so it looks like an added one, and
dropping an added rule would be worse.

**Test.** `CatalogRescueTest.rescueFromRowsRecreatesOnlyANewRulesetAndListsAnEdit`. `RemovedRuleRescueTest` shows the limit, and is expected to fail.
