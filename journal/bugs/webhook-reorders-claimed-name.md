# A hook gets a branch's events out of order after a claim (open)

**Found by** a tester (a model), on real processes.

**Symptom.** In a cut, one user creates `fix` and deletes it at the site that owns the name. Another creates a provisional `fix` elsewhere, which gets
the name afterwards. A hook receives the second user's creation first and the deletion last, although the branch exists.

**Likely cause.** `ClaimedNames.renameBranches` announces a provisional branch's updates under the claimed name at their own position in the log, and
drops the claim. Updates of an earlier branch with that name can lie between the two.

**Fix.** No fix tried.

**Test.** `ClaimedNamesTest.eventsOfAClaimedBranchFollowThoseOfAnEarlierBranchWithItsName` is expected to fail.
