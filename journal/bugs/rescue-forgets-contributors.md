# A contributor's approval counted after a rescue

**Found by** a tester, a model.

**Symptom.** Bob pushed a branch at a primary that was then replaced, Alice opened its review, and Bob's approval was shown as a contributor's. After
the rejoin it counted, and Bob merged his own code.

**Cause.** The primary computes a rescued revision's facts again, from its own history of the source branch. A replayed push is later there than
the revision, and one that became a rescue ref is missing.

**Fix.** The sealed site sends the revision's contributions, which `Revision.rescued_contributions` keeps and the new facts include. If it had
not stored the facts yet, it sends everybody who pushed to the branch or the review.

**Rejected.** Keeping the orphan's facts whole: their base and parents can name commits and reviews that the surviving history lacks.

**Cost.** One more field. A contribution whose commits the primary lacks counts for all later revisions. A revision that an earlier release rescued keeps its facts.

**Tests.** `RescueAuthorityTest.pusherStaysAContributorWhetherOrNotThePushIsReplayed`, `ReviewRescueTest.revisionWithoutFactsKeepsEveryPusherOfItsBranch`.
