# In a rescue from rows, any earlier revocation removed its user's role

**Found by** a tester (a model) that attacked [the rescue's authority](../rescue-authority.md).

**Symptom.** A user's token was revoked long before the fork. The user's orphaned approval, edit, release and push were kept, but none took effect.

**Cause.** An orphan that is rebuilt from rows has no catalog version, so every revocation of its author counted as later.

**Fix.** For such an orphan, a revocation counts unless it precedes the write by over an hour. The tester's script, whose revocation is seconds before the write, therefore still shows the symptom.

**Rejected.** The project's creation as the lower bound needs no clock, but a recreated project is newer than every revocation.

**Limit.** A clock that is wrong by over an hour can hide a revocation.

**Test.** `CatalogRescueTest.orphanFromRowsIgnoresOnlyTheCredentialsThatWereLostLongBeforeIt`, which failed before the fix.
