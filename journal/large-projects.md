# Projects with millions of objects

## Problem

Ingest, repacking, pruning and clones each kept every object on the heap. A push of more than 1.4 million objects was refused,
and a larger project got no bitmaps, pruning or repair.

## Decisions

The alternatives were not built.

| Choice | Alternative | Reason |
|---|---|---|
| Ingest keeps its tables in mapped temporary files | A larger heap | Ten million objects need about 1.5 GB. |
| A set of objects is one bit for each pack entry | JGit's walks | Those keep an object for each commit and tree. |
| Bitmaps number a sequence of packs, and live in a pack without objects | Rewrite the project for new bitmaps | Only new history is read, and scrubbing and snapshots need no new kind of file. |

## Measurements

One run each, on 8-core VMs with default settings and one node in each site. `LargeHistoryGenerator` wrote 10 million objects
in 4.5 GB.

| Operation | Result |
|---|---|
| Push with stock Git | 602 s, of which ingest took 273 s. `git index-pack` takes 105 s. Peak RSS was 2.4 GiB, with the mapped tables. |
| First bitmaps | 525 s, 19 MB |
| Download of the whole pack with curl, by one client and by 20 | 6 s, 23 s |
| The same before the first bitmaps | 536 s |
| Server time of a small push, p50 and p95 of 80 | 8 and 10 ms; 8 and 9 ms in a small project |
| Planning a prune | 426 s |

Six simultaneous downloads of 3.3 million objects without bitmaps took 154 s. On three nodes with a retention of 5 s, that
project was pruned and had new bitmaps 804 s later. The rewritten pack was then damaged, and copied from a peer in 46 s.

With git/git's branches and tags, on a machine with a load above 50, three runs each against stock Git over `file://`:

| Operation | Legate | Git |
|---|---|---|
| Mirror clone | 18–32 s | 24–27 s |
| `--unshallow` | 19–30 s | 37–41 s |
| History of one file | 2.8–3.2 s | 0.6 s |

## A wrong guess

A walk without bitmaps takes about 45 µs for each object. The guess was that Caffeine, which admits by frequency, rejects the
delta base that is needed next. With Guava's LRU cache (commit 56ff2a14, since removed) the walk took 454 s instead of 426 s.
