# Setting the default branch selected a colleague's hidden branch

**Found by** a tester (a model), on real processes.

**Symptom.** In a cut, an administrator creates `develop` at the replica, and a colleague creates it at the primary. The administrator, who sees their
own branch under that name, makes `develop` the default. The colleague's branch becomes the protected default.

**Cause.** `Protection.protectDefaultBranch` and `DefaultBranches` use the name without the actor's aliases.

**Fix.** The state machine refuses the change, with both names, while an alias of the administrator overlaps the name. A protection rule that names exactly a hidden branch had the same
mistake, and is refused too.

**Rejected.** Selecting the stored name: a replica's `SITE/NAME` cannot be protected.

**Cost.** The administrator renames their branch, or dismisses the alias, first.

**Tests.** `BranchNameDefectsTest.defaultBranchIsTheOneThatTheAdministratorSees` and `AliasDefectsTest.hiddenBranchIsProtectedOnlyAfterTheAliasIsDismissed`. Both failed before the fix.
