# An alias hid a protected branch above or below its name

**Found by** a tester (a model), on real processes.

**Symptom.** In a cut, a user creates `stable/fix` at the replica, and an administrator makes a new `stable` the default branch. For that user,
`stable` answers 404 and a new clone is empty. An alias `release` hides a protected `release/1.0` too.

**Cause.** `AliasView.isOverridden` tests only the alias's exact name, whereas an alias also hides its directories and the names below it.

**Fix.** Any protected branch that overlaps the name overrides the alias. Git lists that branch, because no pull of the alias's name can reach it. The user's own branch keeps its stored name.

**Cost.** A request of a user with an alias also reads the branches below its name that a rule can match. Their clone may need `git fetch --prune`.

**Tests.** `AliasDefectsTest.aliasDoesNotHideAProtectedBranchThatItOverlaps`, which failed before the fix, and `BranchNameDefectsTest.cloneHasTheDefaultBranchThatIsADirectoryOfAnAlias`.
