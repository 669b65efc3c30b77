# A sign-in at a recovering primary did not end a team membership

**Found by** an independent tester, a model.

**Symptom.** A user joined a mirrored team after the backup, and signed in without the group during the recovery. They kept the team.

**Cause.** The report was applied to the backup's catalog, in which it changed nothing, and was then deleted.

**Fix.** The primary takes reports only once it has recovered. **Cost:** none.

**Test.** `SingleSignOnTest.appliesASignInAtARecoveringPrimaryAfterItsRecovery`.
