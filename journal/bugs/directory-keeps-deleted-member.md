# The removal of a deleted user from a group had no effect

**Found by** a tester (a model).

**Symptom.** The directory deleted a user, and then removed them from a group, which answered 200. After an administrator's unsuspension the user had the team's access.

**Cause.** Removals were computed from the members that the directory can see.

**Fix.** Each update of a group also removes its deleted members.

**Test.** `ScimGroupTest.removesAMemberWhomTheDirectoryHasDeleted`, which failed before the fix.
