# Disk faults in real node processes

## Problem

The handling of ENOSPC and EIO had been read, but never run in a node. The only test set the file size
limit to zero and then killed the nodes, so it never saw a recovery.

## The injector

| Option | Verdict |
|---|---|
| A small tmpfs, dm-flakey or FUSE | Not built: each needs a mount. |
| `strace -e inject` | Not built: it stops the process at system calls, and selects only exact paths. |
| A file system interface in the product | Not built: RocksDB and Ratis would bypass it. |
| A preloaded library, switched by a symbolic link | Built. It needs a C compiler, and costs one `lstat` for each write. |

It does not drop the pages of a failed sync, as Linux may, and it does not fail reads.

## Faults found

| Fault | Found by | Fix |
|---|---|---|
| After one EIO, RocksDB stayed read-only. Two minutes after the disk worked again, the node's replicas were still down. | `DiskFaultTest` | The node restarts inside its process once a synced test write succeeds. |
| A received file whose sync had failed was kept for resumption. Linux reports a lost write once, so the resumed transfer could count as durable. | Reading; the loss was not reproduced | The file is deleted. |

RocksDB's Java API has no `Resume`. Reopening only the database would invalidate open snapshots, and
could move the applied position back under a running replica. Exiting would need a supervisor, and a
node cannot start on a full disk, whereas a running one still proxies requests. The restart takes 8 to
11 s with a graceful stop, and uses the recovery path that every other fault test covers.

A corrupt database still waits for an operator: a cause that hit two nodes would make both set their
data aside.

## All disks of a site at once

One run with stock Git: a small and a 1 MiB push during the fault, then a push, a clone from each node
and `git fsck` after it. No push was acknowledged during a fault, and every clone was intact.

| Seconds from the end of the fault to an acknowledged push | One node | Three nodes |
|---|---|---|
| Full | 1.0 | 6.1 |
| Failing writes | 2.2 | 4.5 |
| Failing syncs | 2.1 | 4.1 |
| Hanging syncs | 0.3 | 0.6 |

Reads fail too once no majority can write, because a linearizable read needs a leader.
