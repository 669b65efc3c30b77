# Setting the default branch selects a colleague's hidden branch (open)

**Found by** a tester (a model), on real processes.

**Symptom.** In a cut, an administrator creates `develop` at the replica, and a colleague creates it at the primary. The administrator, who sees their
own branch under that name, makes `develop` the default. The colleague's branch becomes the protected default.

**Likely cause.** `Protection.protectDefaultBranch` and `DefaultBranches` use the name without the actor's aliases.

**Fix.** No fix tried.

**Test.** `BranchNameDefectsTest.defaultBranchIsTheOneThatTheAdministratorSees` is expected to fail.
