# A repeated force-recovery skipped the shard at which it was killed

**Found by** an independent tester, a model.

**Symptom.** The second run exited with 0, but one shard stayed unavailable and the site read-only.

**Cause.** The command deleted the shard's Raft directory before the replacement existed, and skipped shards without one. After a kill
slightly earlier, the database named one member, so the second run saw a majority and kept the old lineage.

**Fix.** The directory changes in place. The first write names its own lineage as abandoned, and the final rename gives it the new one.
In between, the member refuses to open, and the command repeats the shard.

**Cost.** One more small write for each shard.

**Test.** `ForcedRecoveryTest.repeatedCommandFinishesTheInterruptedShard`.
