# Two users lock one LFS file under different spellings (open)

**Found by** a tester (a model), on real processes.

**Symptom.** While `art/café.psd` is locked, another user locks it with a capital letter, a backslash or a decomposed accent. Windows or macOS
resolves each to the same file.

**Likely cause.** `LfsLocks` compares paths as they were sent.

**Fix.** No fix tried.

**Test.** `LfsDefectsTest.refusesSecondLockUnderAnotherSpelling` is expected to fail.
