# Two restores of one backup shared a lineage

**Found by:** an independent tester, a model.

**Symptom:** A node returned with its disk from between two restores of one backup. It became ready, and served the abandoned
history.

**Cause:** The lineage was the backup's ID, and the first term followed from the backup, so the two logs matched. Nodes
without a vote in the metadata shard checked no lineage at all, and every shard that was created later had lineage 1.

**Fix:** Each node draws a nonce when it restores. At the first start, a shard's members exchange their nonces, and the hash
of all is the lineage, which also sets the first term. A new shard gets a random lineage from the topology. A copy answers
reads only for a leader of the lineage that it has verified. An ID from the operator was rejected, because it would be reused
with the command line.

A later tester, also a model, saw a node without a vote become ready with such copies: to it their shards had no leader, which delays
readiness for only 30 s. It now stays unready while a quorum confirms a leader of another lineage
(`nodeWithoutVoteIsNotReadyWithCopiesOfEarlierRestore`).

**Cost:** A single node that is restored from the backup after the others have started no longer joins them. It needs an
empty data directory, and says so.

**Test:** `LineageTest.diskOfEarlierRestoreOfSameBackupIsIgnored` and `nodeWithoutVoteDoesNotServeCatalogOfEarlierRestore`.
