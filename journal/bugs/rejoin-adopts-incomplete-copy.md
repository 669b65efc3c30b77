# A rejoin adopts a salvaged copy that lacks a pack (open)

**Found by** a tester (a model), on real processes.

**Symptom.** The rejoin succeeded, and every clone of the project at that site then failed, although the primary had the pack. A second rejoin did not help.

**Likely cause.** `RejoinSteps.mayHaveOrphans` compares only vectors and checksums, and no repair asks a peer for a pack.

**Fix.** No fix tried.

**Test.** None. It needs a cluster of its own.
