# One user's burst disconnected other users' clones

**Found by** an independent tester, a model.

**Symptom.** Three clones that read a steady 100 KiB/s were disconnected when another user started 30 clones, with half of the
memory free.

**Cause.** `MemoryQueue.isObstacle` evicted any user's large request, even for a waiter that was limited only by its own share. A
full send buffer also makes a slow reader look stalled to `ClientWatch`.

**Fix.** A lighter user's request is evicted only for a waiter that would not fit even after its own user's other requests had ended.
**Cost:** none.

**Limit.** The kernel accepts no write until a third of the send buffer is free, and Java exposes neither the buffer's fill nor
`TCP_NOTSENT_LOWAT`. So a slow reader can still be evicted for its own user's requests, or when memory is really short.

**Test.** `AdmissionTest.keepsAnotherUsersCloneWhileAUserWaitsOnlyForTheirOwnShare`.
