# Purged bytes stayed on the disks after the purge reported `removed`

- **Found by** the developers, who were models.
- **Symptom:** no request returned the object, but its bytes stayed in the pushed pack for minutes, or for `storage.orphanGracePeriod`
  if a node was down or restarted. They also stayed in RocksDB and the Raft log until those discarded old data.
- **Cause:** `removed` meant only that the object had a tombstone.
- **Fix:** a site reports `removed` once each of its nodes confirms these steps.
  1. The project is repacked, and each unreferenced pack with the object is deleted. The rounds for orphans protect a pack that a pending
     entry names.
  2. No Raft segment has the object's raw ID. A node deletes segments only as far as all holders have applied, so nobody needs a snapshot.
  3. Every table file, blob file and write-ahead log from before a full compaction is gone. The compaction waits for older snapshots of
     the database. Compacting only the project's keys would keep a blob file that has any other live value.
- **Cost:** each purge rewrites the database of every node. It stays `pending` while a node is down. A copy in the outbox that outlived
  the acknowledgement of a very long backlog keeps it `pending` until `cluster.payloadRetention` has passed.
- **Tests:** `SecretPurgeTest.noFileOfAnyNodeHasTheSecretOnceItIsReportedAsRemoved` searches all data directories.
  `PruneTest.purgeDeletesThePushedPack` covers a large push, and now waits for the node's confirmation instead of the repack.
