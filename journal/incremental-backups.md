# Incremental backups

A backup was one ZIP stream through one node. Each run copied the whole site, and an interrupted run kept nothing.

It is now a directory of files named by their SHA-256, with one manifest for each backup. Packs and LFS objects are immutable, so the
client downloads only those that the directory lacks, in parallel. We chose this over a chain of deltas because no backup then depends
on an earlier one: retention deletes manifests, and then unreferenced files.

## Faults on the way

- A backup did not end while projects moved between shards.
- The SSH host key was generated on first use, so an early backup lacked it. A backup now generates it.

## Limits

- Database rows are transferred whole each time. Only their storage is incremental.
- Each node repacks by itself, so a repack or a change of source node copies those objects again.
- `BackupTest` covers increments, verification and restores on a small site. Nothing was timed on a large one.
