# A hook got a branch's events out of order after a claim

**Found by** a tester (a model), on real processes.

**Symptom.** In a cut, one user creates `fix` and deletes it at the site that owns the name. Another creates a provisional `fix` elsewhere, which gets
the name afterwards. A hook receives the second user's creation first and the deletion last, although the branch exists.

**Cause.** `ClaimedNames.renameBranches` announces a provisional branch's updates under the claimed name at their own position in the log, and
drops the claim. Updates of an earlier branch with that name can lie between the two.

**Fix.** If the last update of the name before the claim follows the provisional creation in the site's log, the branch is announced as in a cut: under its stored name, and then renamed.

**Cost.** Two reads of the log's index for a claimed name that had an earlier branch.

**Test.** `ClaimedNamesTest.eventsOfAClaimedBranchFollowThoseOfAnEarlierBranchWithItsName`, which failed before the fix.
