# One user's burst disconnects other users' clones

**Open.** Found by an independent tester, a model.

**Symptom.** Three clones that read a steady 100 KiB/s were disconnected when another user started 30 clones, with half of the
memory free.

**Cause.** `MemoryQueue.isObstacle` evicts any user's large request, even for a waiter that is limited only by its own share. A
full send buffer probably also makes a slow reader look stalled to `ClientWatch`.

**Test.** `AdmissionTest.keepsAnotherUsersCloneWhileAUserWaitsOnlyForTheirOwnShare` shows the first cause, and is expected to
fail.
