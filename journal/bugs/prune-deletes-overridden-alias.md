# `git push --prune` deleted a collided branch whose alias was overridden

**Found by** a tester, a model, who checked the fix of [the hidden protected branch](alias-hides-protected-branch.md).

**Symptom.** A user's `release` collided with a protected `release/1.0`. Her next `git push --prune` deleted `bangalore/release` and closed its review.
A protected branch with exactly that name had the same effect.

**Cause.** The guard against such pushes asked for the branch's visible name, which is the stored one if a protected branch overrides the alias.

**Fix.** The guard uses the name under which the user pushed the branch, until she dismisses the alias.

**Cost.** A deliberate deletion by Git needs the dismissal first, as for any other alias.

**Test.** `BranchPushGuardTest.storedNameOfAnOverriddenAliasIsDeletedOnlyAfterItsDismissal`, whose two cases failed before the fix.
