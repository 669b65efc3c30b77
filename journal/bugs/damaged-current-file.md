# A flipped bit in RocksDB's `CURRENT` kept a node out of service

**Found by** an independent tester, a model.

**Symptom.** The node exited at every start, until it got an empty data directory.

**Cause.** RocksDB reports the missing manifest as an I/O error, and only corruption made a node copy its shards again.

**Fix.** A `CURRENT` that names no file counts as corruption. **Cost:** none.

**Test.** `DamagedDatabaseTest`.
