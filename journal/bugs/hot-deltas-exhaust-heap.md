# Pushes of 1.4 KB exhausted the heap of a node that caught up

**Found by** an independent tester, a model.

**Symptom.** An 8 MB file had a delta chain of the maximum depth, and 300 branches edited it. A node that applied those pushes together
ran out of memory at every start, in one of three runs.

**Cause.** `ObjectMutation` turned each delta into a whole object, and the bound on a write counted only rows and records.

**Fix.** One write expands at most 32 MiB, and leaves the other deltas as they are.

**Cost.** Those chains stay longer until the next repack.

**Test.** `IngestTest.oneWriteExpandsABoundedSizeOfHotDeltas`.
