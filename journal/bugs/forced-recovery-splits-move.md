# A forced recovery served a moved project as empty

**Found by:** the developers, and reproduced by an independent tester, all models.

**Symptom:** The survivor was catching up with a project move when the other nodes were lost. It served the project as empty,
although it had the data. After a move back, the refs could not be cloned.

**Cause:** The directory, the source and the target each continue from their own position. The directory could name a shard
without a complete copy, which was then activated, and two copies could be active.

**Fix:** After a forced recovery, the node compares the copies in all shards before it settles any. The complete copy with
the most records is assigned, and the others are frozen and later dropped. A project without a complete copy starts empty,
like one that the survivor never received, and a peer refills it.

**Cost:** The comparison needs every shard. Until it ends, this node moves no project.

**Test:** The three tests of moves in `ForcedRecoveryTest`.
