# Whether RocksDB's settings can stall applying

## Problem

A shard once [applied nothing for 10.7 s](checking-orphans.md) on a busy machine. No stack was recorded, so the cause of that event stays unknown. The question here is
whether our settings make the applying thread wait for the disk at all. They should not: only the Raft log has to.

They did, as shown below. But that was probably not the cause: a later stall of 12 s stopped one shard only, and coincided with the checker's
[push of 2,100 refs](bugs/large-push-times-out.md), whereas this wait stops all shards of a node.

## Experiment

One thread wrote 10 KB a millisecond through `Database` for seven seconds. A preloaded library delayed one waiting call (`fsync`, `fdatasync`, or `sync_file_range` with
`SYNC_FILE_RANGE_WAIT_BEFORE`) by three seconds. One run each.

| The delayed call is on | Slowest write before, ms | After |
|---|---|---|
| The write-ahead log | 3,005 | 11 |
| The write-ahead log, in another thread's `Database.sync` | 11 | 16 |
| A table file | 16 | 15 |
| The manifest | 13 | 15 |

`strict_bytes_per_sync` was set for flushes, but it also governs `wal_bytes_per_sync`. After each MiB the writer waited until the previous MiB was on the disk, and all
shards of the node waited behind it.

| Option | Result |
|---|---|
| Turn `strict_bytes_per_sync` off | Rejected: flushes would again queue in front of the Raft log. |
| No early writeback of the write-ahead log | Rejected: the next sync would write up to 128 MiB at once. |
| **`DiskPacer` syncs it within 100 ms of each MiB** | Chosen. The second row shows that writers do not wait for that. |

RocksDB still slows writes at three full memtables or 20 files in level 0. `DiskPacer` lifts its rate limit before that, so it takes a disk that is slower than the writes.

## Other findings of a reading against RocksDB's documentation

| Finding | State |
|---|---|
| `LRUCache` has no high-priority pool in Java | Fixed earlier: `DatabaseOptions` sets 0.5. |
| Insert hints are ignored with concurrent memtable writes | Only for batches that are inserted in parallel. At saturation, 1.3% of the CPU time was in inserts with hints and 0.2% in those without. Left. |
| A clone holds a snapshot of the whole database | True. It keeps one older value for each key and delays no write. A purge stays `pending` until such a clone ends. Left, because that clone may still be sending the object. |
| `MeteredReader` can wait for memory inside an iterator | True, for at most `git.queueTimeout`. The iterator keeps flushed memtables in memory, which causes earlier flushes. It cannot stop writes, because the `WriteBufferManager` does not allow stalls. Left; read, not run. |
