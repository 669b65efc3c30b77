# A former primary reported itself as the primary

**Found by** an independent tester, a model.

**Symptom.** The status of a sealed primary showed its successor as a replica.

**Cause.** A detached site took the roles from its own catalog.

**Fix.** It takes them from the admitted peer with the latest term, by `LocalSite.findCurrentReport`.

**Cost.** None.

**Test.** `OutdatedSiteTest.sealedPrimaryNamesItsSuccessor`.
