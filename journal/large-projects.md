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

## The walk

A profile showed the real cost: 47% went to finding the IDs of tree entries in the pack, which takes two binary searches over mapped
indexes. A cache of 131,072 recent IDs was too small for 80,000 files. Each tree is now compared with the previous one at its path, and
only changed entries are looked up; the search by offset starts near the previous result.

On one VM, bitmaps for 10 million objects then took 329 s instead of 605 s, one run each and both changes together. Git 2.39 needed 832 s
there, and 386 s to send a clone without bitmaps.

That shortens the time without bitmaps but does not remove it. Ingest could record that a pack is exactly what its tips reach, which would
make the first clone a copy. We did not build that, because it helps only until a second large pack arrives.

## Pruning and repair at 10 million objects

- A purge read the header of every entry in the order of the IDs, which is random in the file. It now uses only the indexes; that change is not timed.
- A repair wrote the peer's copy to a temporary file and then copied it again, so a 4.9 GB pack could not be repaired with 5 GB free. It now streams.
- Repair by copying all objects, which a node needs when no peer has the same pack, has not run at this size.
