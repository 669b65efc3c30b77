# A push that waited longer than the grace period lost its pack

**Found by** a tester, a model, once, with an `orphanGracePeriod` of 40 s.

**Symptom.** A forwarded push that had waited for longer than that got 500.

**Cause.** Only its modification time protected a pack that no command had named yet, and a push can wait without using its pack.

**Fix.** No cleanup deletes the file of an open `Quarantine`. Copies on other nodes still age, and are sent again.

**Cost.** One entry in a concurrent set during each push that has a pack file.

**Test.** `FileStoreTest.keepsThePackOfAPushUntilItsQuarantineIsClosed`, seen to fail. The 500 itself was not reproduced.
