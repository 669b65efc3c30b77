# A retired replica kept the only copy of final pushes

**Found by** an independent tester, a model.

**Symptom.** A restored primary retired its replica. When that returned, the pushes that it had delivered after the backup were not rescued.

**Cause.** Its outbox counted them as delivered, and a retired site had no handshake that could rewind it.

**Fix.** After each reconnection, a retired site asks for the position of its own stream in every project, and rewinds to it.

**Cost.** Records older than `cluster.payloadRetention`, and those of projects that the backup lacks, cannot be rescued. They now show as a
backlog at the retired site, from which they can be fetched.

**Test.** `RestoreWithoutPeersTest.retiredReplicaReturnsTheFinalPushesThatThePrimaryLost`.
