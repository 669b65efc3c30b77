# Purged bytes stay on the disks after the purge reports `removed`

**Open.**

- **Found by** the developers, who were models.
- **Symptom:** no request returns the object, but its bytes stay in the pushed pack for minutes, or for `storage.orphanGracePeriod` if
  a node is down or restarts. They also stay in RocksDB and the Raft log until those discard old data.
- **Cause:** `removed` means that the object has a tombstone. A node that lags may still need the pack and the log entry.
- **Possible fix, not tried:** compact the database and the log of every copy, and report `removed` only afterwards.
- **Test:** `PruneTest.purgeDeletesThePushedPack`, which is expected to fail. It covers only the pack.
