# An archived project accepted pushes

**Found by** an independent tester, a model.

**Symptom.** It followed a race between unarchiving and archiving, or the repeat of an unarchiving.

**Cause.** The catalog and the project change in two commands, and the second was unconditional.

**Fix.** Closing and reopening carry the catalog version whose lifecycle they follow, and the project ignores an outdated one.

**Cost.** A project that is already in this state must be unarchived and archived again.

**Test.** `ProjectSettingsAcrossSitesTest.lateReopeningLeavesAnArchivedProjectClosed`.
