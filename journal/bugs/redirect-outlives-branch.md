# A redirect outlived its branch

**Found by** an independent tester, a model.

**Symptom.** A user's `fix` had been saved as `bangalore/fix`, which she deleted. After a colleague created that name, her next push
to `fix` advanced his branch and review.

**Cause.** A redirect stored only a name, and was followed whenever the name existed.

**Fix.** A redirect also stores the ref's version at which it began. It holds only if its user wrote that version and the ref was not
deleted since. A new redirect reuses an existing site branch only if the user also created it.

A redirect of format 4 has no version. It first counted from version 1, so it vanished if another user had used the name before, and no
longer kept its user from overwriting a colleague's branch. It now counts from its user's first creation of the ref.

**Cost.** A redirect of format 4 stops being followed if its own user had created and deleted the name before. Each push to its requested name
reads the ref's history.

**Test.** `BranchRedirectTest.redirectEndsWithItsBranch`, and `UpgradedRedirectTest`, which was seen to fail first.

**Superseded.** [Provisional branches](../provisional-branches.md) replaced the redirect. `ProvisionalBranchTest`, `StoredRedirectsTest` and `TwoReplicaPushTest` have its scenarios.
