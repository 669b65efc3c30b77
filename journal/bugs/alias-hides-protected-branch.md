# An alias hides a protected branch above or below its name (open)

**Found by** a tester (a model), on real processes.

**Symptom.** In a cut, a user creates `stable/fix` at the replica, and an administrator makes a new `stable` the default branch. For that user,
`stable` answers 404 and a new clone is empty. An alias `release` hides a protected `release/1.0` too.

**Likely cause.** `AliasView.isOverridden` tests only the alias's exact name, whereas an alias also hides its directories and the names below it.

**Fix.** No fix tried.

**Test.** `AliasDefectsTest.aliasDoesNotHideAProtectedBranchThatItOverlaps` is expected to fail.
