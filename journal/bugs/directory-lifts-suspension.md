# A directory's reactivation ended an administrator's suspension

**Found by** a tester (a model).

**Symptom.** An administrator suspended a user. The directory deactivated and reactivated the user, who could then work again.

**Cause.** One flag held both suspensions, and a deactivation was taken as proof that the directory had set it.

**Fix.** The state machine also stores whether an administrator has suspended the user, and no update of the directory clears that.

**Test.** `ScimUserTest.reactivationKeepsAnAdministratorsSuspension`, which failed before the fix.
