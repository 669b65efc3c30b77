# Two users lock one LFS file under different spellings

**Found by** a tester (a model), on real processes.

**Symptom.** While `art/café.psd` is locked, another user locks it with a capital letter, a backslash or a decomposed accent. Windows or macOS
resolves each to the same file.

**Cause.** `LfsLocks` compares paths as they were sent.

**Fix.** A lock also has an index row under its path with slashes, folded case and composed accents. Another user's lock there refuses the request.
Leases are compared in that form too, so a second spelling cannot get its lock from a second site.

**Cost.** Two users cannot lock two files that differ only in case. Each lock reads the project's leases of lockable paths. A lock from before format 7 has no such
row, so it excludes other spellings only if its own is the normalized one.

**Test.** `LfsLocksTest`, seen to fail, and `LfsDefectsTest.refusesSecondLockUnderAnotherSpelling`.
