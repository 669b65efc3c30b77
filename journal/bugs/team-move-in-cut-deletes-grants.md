# A move between teams in a cut deleted the user's grants

**Found by** an independent tester, a model, in the unreleased fix that applies a sign-in's groups after a cut.

**Symptom.** A user signed in at the cut replica with another group, and an owner removed them from an unrelated team. Afterwards the
user had left the organization and lost all direct grants.

**Cause.** `TeamMirror.isRemovedSince` took any removal in the organization as a reason to drop the addition.

**Fix.** Only a removal from that team or from the organization counts. **Cost:** none.

**Test.** `SingleSignOnTest.movesUserBetweenTeamsAfterACutDespiteARemovalFromAThirdTeam`.

A later tester, also a model, got the same loss from a demotion, which counted as a removal. A revocation now says which it is:
`movesUserBetweenTeamsAfterACutDespiteADemotion`.
