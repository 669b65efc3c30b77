# The Branches page listed a provisional branch twice

**Found by** a tester (a model).

**Symptom.** Its creator saw a provisional branch as `NAME` and as `SITE/NAME`. Deleting the apparent duplicate deleted the branch, and closed its reviews.

**Cause.** The page listed the user's view of the refs, which keeps the stored names because CI can use the creator's token.

**Fix.** The page and the branch menus omit the stored name where they list the alias.

**Cost.** One more read of the user's aliases.

**Test.** `BranchNameDefectsTest.branchesPageListsAProvisionalBranchOnce`, which failed before the fix.
