# A push silently recreates a branch that a colleague renamed (open)

**Found by** a tester (a model), on real processes.

**Symptom.** After a colleague has renamed a branch, its author's next push creates the old name again. The review follows the new name and misses the
commit, and the push does not mention the rename.

**Likely cause.** A push that creates a branch does not look for a rename of that name.

**Fix.** No fix tried.

**Test.** `BranchNameDefectsTest.pushToABranchThatAColleagueRenamedNamesTheNewBranch` is expected to fail.
