# Renaming a branch at its replica gives it to the primary (open)

**Found by** a tester (a model), on real processes.

**Symptom.** A user creates a branch at the replica, and renames it there. The next push to it in a cut is refused.

**Likely cause.** The rename borrows the new name, `Refs.update` keeps the lender as its home site, and the loan returns together with the branch.

**Fix.** No fix tried.

**Test.** `AliasDefectsTest.branchThatIsRenamedAtItsReplicaStaysThere` is expected to fail.
