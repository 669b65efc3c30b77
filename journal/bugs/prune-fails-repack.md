# A prune made a concurrent repack fail

**Found by** an independent tester, a model, in two logs.

**Symptom.** A repack failed with `MissingObjectException` and counted as a maintenance failure. No data was damaged.

**Cause.** A prune hid an object that the repack had selected and not yet copied. That needs tombstones from an earlier prune, without
which the reader looks for none.

**Fix.** A repack that misses an object deletes its outputs, and fails only if its inventory is still current. An outdated one was discarded anyway.

**Cost.** None.

**Test.** `PruneTest.pruneDuringRepackIsNoFailure`, seen to fail.
