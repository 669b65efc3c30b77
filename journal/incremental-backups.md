# Incremental backups

A backup was one ZIP stream through one node. Each run copied the whole site, and an interrupted run kept nothing.

It is now a directory of files named by their SHA-256, with one manifest for each backup. Packs and LFS objects are immutable, so the
client downloads only those that the directory lacks, in parallel. We chose this over a chain of deltas because no backup then depends
on an earlier one: retention deletes manifests, and then unreferenced files.

## Rows

At first the client received all rows and cut them into chunks, so only their storage was incremental. The node that holds a shard now
cuts them, and omits the chunks whose hashes the client sent. A version for each project would also save the node's scan, but drafts,
hot objects and other local rows change without a record, and one missed write would corrupt a backup.

## Faults on the way

- A backup did not end while projects moved between shards.
- The SSH host key was generated on first use, so an early backup lacked it. A backup now generates it.

## Limits

- The nodes read all rows for each backup, and the client reads its stored chunks.
- Each node repacks by itself, so a repack or a change of source node copies those objects again.
- `BackupTest` covers increments, verification and restores on a small site. At 80 GB only the downloads
  were [timed](earlier-figures.md#80-gb), because no VM had the disk to keep a backup and restore it.
