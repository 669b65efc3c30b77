# The founding primary could not win a conflict

**Found by** an independent tester, a model.

**Symptom.** In one cut the primary retired the replica, and the replica was promoted. `site rejoin --replace` at the primary was refused, against the runbook, and `site promote` there changed nothing.

**Cause.** A promoted site rejoins no sealed primary whose term has no promotion, and a serving primary took no new incarnation.

**Fix.** `site promote --lost OTHER` promotes a founding primary that is in conflict with `OTHER`. The runbook has that step. Letting the site rejoin the founding term was not tried.

**Cost.** The primary issues long review numbers afterwards.

**Test.** `SiteConflictTest`.
