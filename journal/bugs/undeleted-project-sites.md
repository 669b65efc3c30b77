# A project that was restored from deletion kept its old list of sites

**Found by** an independent tester, a model.

**Symptom.** A site that was added meanwhile served it as empty, and a retired one kept its branches.

**Cause.** `ProjectInitializer` skipped deleted projects and never returned to them.

**Fix.** It updates every project that is not erased, and never creates a deleted one again. Its cursor starts over once after the upgrade.

**Cost.** A new site also copies the deleted projects that can still be restored.

**Test.** `AddedSiteTest.projectThatWasDeletedMeanwhileIsCompleteAfterItsRestore`.
