# Renaming a branch at its replica gave it to the primary

**Found by** a tester (a model), on real processes.

**Symptom.** A user creates a branch at the replica, and renames it there. The next push to it in a cut is refused.

**Cause.** The rename borrows the new name, `Refs.update` keeps the lender as its home site, and the loan returns together with the branch.

**Fix.** The new name takes the home site of the old one (`Handoff.keepHomeSite`), unless a pin or a protection rule covers it. The opposite case had the same cause: a rename at the primary
took the branch from its replica, through a loan or through the handoff of a new name. A rename now starts no handoff.

**Cost.** One more lease row in a rename's record.

**Tests.** In `AliasDefectsTest`: `branchThatIsRenamedAtItsReplicaStaysThere`, `branchThatIsRenamedAtThePrimaryReturnsToItsReplica` and `forwardedRenameLeavesTheBranchWithItsOwner`.
All failed before the fix.
