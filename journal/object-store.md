# The object store and its pack parser

## Problem

A bare repository syncs several files for each push, and checks connectivity against all refs. The Raft
log should be the only sync, and a push should cost what it contains.

## Decisions

The alternatives in this table were rejected by reasoning and were not built.

| Choice | Alternative | Reason |
|---|---|---|
| Our own pack parser | JGit's `PackParser` | It holds a delta's base and result in byte arrays, and Git sends deltas of blobs up to 512 MiB. Ours spools both. |
| The store is closed under reachability | Walk from the new tips to the existing refs | The check needs no refs. Reading the parent's trees along the changed paths leaves the parent as the only required ID. |
| Hot objects keep the client's deltas | Store them whole | Followers would inflate and deflate on every push. Instead each node cuts a chain at depth 32. |
| Search packs first, never overwrite a hot object | Check the whole store when applying | A revert arrives as a delta against its own successor. These two rules prevent the cycle without opening a pack during apply. |
| Pack and indexes in one file | Separate files, indexed by each node | One hash, one sync and one parse for all six replicas, at 32 bytes per object on the link. |
| A file channel for each reader | A shared cache of open packs | An interrupt closes a channel for all its users, and an idle project should hold no descriptor. |

## Ingest against its roofline

`scripts/benchmark ingest jgit.git` replays JGit's last 1,000 first-parent commits as thin pushes, in
process, with repacking running. On an 8-core AMD EPYC VM, the range over the last four of six rounds:

| Microseconds per push | p50 | p99 |
|---|---|---|
| Inflate | 26–37 | 1,200–1,600 |
| SHA-1, JDK intrinsic | 46–52 | 1,200–1,300 |
| SHA-1 with collision detection | 307–366 | 7,400–10,000 |
| Ingest, all of it | 912–1,264 | 17,000–22,000 |
| State machine and RocksDB write | 484–973 | 5,400–7,500 |

Ingest takes about 2.8 times inflate plus the hash that it uses, so it misses the roofline. The rest is
spread over reading and verifying delta bases, parent trees and object checks. It stays, because 0.6 ms
is below 1% of the 90 ms that a stock `git push` took on that machine.

The wrong guess was that inflation would matter. Collision detection is 60% of the ingest samples in a
profile that includes the push of the whole history, and is seven times slower than the intrinsic.
Dropping it would save 0.3 ms per push. It stays too: two disconnected sites could otherwise each accept
one half of a colliding pair, and would differ for good.

## Memory

| Check, one run each | Result |
|---|---|
| One incompressible 2 GiB blob, three nodes with 512 MiB heaps on the same VM | Push 52 s, clone 39 s, peak RSS 743–774 MiB |
| Three simultaneous pushes of 837,000 objects each, one node with a 700 MiB heap | Admitted in turn; done after 8, 12 and 18 s. The three full repacks took 47 s. Peak RSS 1.25 GiB. |
| Import of JGit (224,000 objects, 398 refs) | 18 s |

## Repacking starved pushes

The first budget limited only bytes written. While a backlog of incompressible files drained, 66% of the
primary's CPU samples were in JGit's delta search, which is slowest when nothing matches. Repacks now skip
blobs that deflate to more than 70% of their size, and pause to stay within `maintenanceProcessors`. The
two changes were made together and not timed separately.
