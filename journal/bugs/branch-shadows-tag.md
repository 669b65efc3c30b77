# A writer's branch replaced a protected tag in archives and file reads

**Found by** a tester (a model).

**Symptom.** After a push of the branch `v1.0`, `tarball/v1.0` and `contents?ref=v1.0` returned that branch, whereas `git fetch origin v1.0` returned the protected tag.

**Cause.** Short names were resolved as branches first.

**Fix.** A short name that leads to two commits is refused with both full names. So is a URL that a tag `x` and a branch `x/y` can both explain. The pages link to such a branch by its full name, and a release's target means the branch only if that is protected.
The first fix took any branch for a release, and a second tester (a model) thereby got a protected tag on a writer's commit.

**Rejected.** Git's order, which prefers the tag: a writer's tag `main` would then replace the protected branch in the same reads.

**Cost.** A writer can make a short name unusable until someone deletes their ref. Each resolution reads three rows.

**Test.** `AmbiguousNameTest.nameOfBothATagAndABranchIsRefusedUnlessItIsQualified`, which failed before the fix.
