# A push was unknown when all disks were full

**Found by** an independent tester, a model.

**Symptom.** With every holder below `storage.minimumFreeBytes`, a push ended as `outcome unknown` although it wrote nothing.

**Cause.** A refusal is definite only once a commit has stopped the push's other copies. `PushService` skipped that commit for every
`UNAVAILABLE` refusal, assuming that the shard would not answer.

**Fix.** The refusal has the detail `NO_SPACE_FOR_UPLOAD`, and is committed from the disk's reserve. If that commit fails too, the outcome is still unknown.

**Cost.** One small commit for each such push.

**Test.** `LowSpaceNodeTest.pushIsRefusedIfNoHolderHasSpace`, seen to fail.
