# After a protection rule, every new branch of a replica went to the primary

**Found by** a tester (a model).

**Symptom.** A replica had the right to create names. After a rule for `release*`, each branch that it created ended with the primary, and its author could not push it in the next cut.

**Cause.** The rule borrows `refs/heads` for as long as it exists. A claim got its name only on loan whenever the enclosing row was on loan, and the claim's rename then returned the name to the primary.
The creation of a branch already treated such a row as the primary's own, and the cession of a name did not.

**Fix.** Both use `Protection.findLender`. A branch that already went to the primary moves with its pushes, like any other.

**Cost.** One comparison of the protection patterns for each ceded name under a loan.

**Test.** `ProvisionalBranchesTest.branchStaysAtItsSiteWhileAProtectionRuleBorrowsTheEnclosingScope`, which failed before the fix.
