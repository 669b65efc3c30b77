# An Error ended a background thread

**Found by:** an independent tester, a model.

**Symptom:** Read in the source. In the test, a copy applied nothing after an `InternalError`, which a truncated mapped file
raises, and answered "catching up" from then on.

**Cause:** Periodic tasks and the steps of a Raft member caught only exceptions.

**Fix:** A periodic task logs an `Error` and continues. A Raft member stops, and is reopened from its disk. An exhausted heap
still ends the process.

**Cost:** None.

**Test:** `SchedulerTest.repeatsStepThatThrewAnError` and `RecoveryTest.copyReopensAfterErrorInItsApplyingThread`.
