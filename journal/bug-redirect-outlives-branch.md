# A redirect outlived its branch

**Found by** an independent tester, a model.

**Symptom.** A user's `fix` had been saved as `bangalore/fix`, which she deleted. After a colleague created that name, her next push
to `fix` advanced his branch and review.

**Cause.** A redirect stored only a name, and was followed whenever the name existed.

**Fix.** A redirect also stores the ref's version at which it began. It holds only if its user wrote that version and the ref was not
deleted since. A new redirect reuses an existing site branch only if the user also created it.

**Cost.** A redirect of format 4 counts from version 1, so it ends at the upgrade if its name had been used before. The next push then
goes to the requested name.

**Test.** `BranchRedirectTest.redirectEndsWithItsBranch`.
