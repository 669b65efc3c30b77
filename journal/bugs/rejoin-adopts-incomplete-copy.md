# A rejoin adopted a salvaged copy that lacked a pack

**Found by** a tester (a model), on real processes.

**Symptom.** The rejoin succeeded, and every clone of the project at that site then failed, although the primary had the pack. A second rejoin did not help.

**Cause.** `RejoinSteps.mayHaveOrphans` compared only vectors and checksums, and no repair asks a peer for a pack.

**Fix.** A rejoining site reports a copy that lacks a pack, which is then replaced like one with orphans. It first [drops the pack](salvaged-pack-blocks-rejoin.md), so the
primary sends the missing objects with the history.

**Cost.** A rejoin checks that each pack file exists.

**Test.** `SalvagedRejoinTest.receivesTheObjectsOfADeliveredPackAgain`.
