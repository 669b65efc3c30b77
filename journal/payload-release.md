# Keeping delivered objects once

## The problem

A delivered record kept its own copy of its objects for `cluster.payloadRetention`, so that it could be sent to a restored site.
For that week a node stored 2.0 to 2.3 times the packed bare repositories. The target is 1.3.

## What a record keeps

| Option | Decision |
|---|---|
| The IDs of all its objects | Rejected. The state machine cannot read a pack's index, and an import would leave millions of IDs. |
| A third trim stage that replaces payloads with their tips | Built earlier and not merged. One restore stalled with it, for a cause that was never found. |
| Nothing: the acknowledgement deletes the payload, and the tips are derived from the record | Chosen. A receiver without further peers never writes the payload. |

A restored site reports the tips as missing, which is the path that already repaired pruned objects. It now also sends its branch tips, and gets
one pack for up to 256 MiB of records, without what those tips reach. A pack for each record would cost a round trip and a walk each.

The prune planner learned from payloads which objects arrived during its walk. It now compares the store's inventories instead.

## When a pushed pack is deleted

The earlier attempt thought a short grace period unsafe, because a command can name a file that is already present. But each proposal
first touches its files on a majority, so only a paused process can propose a file that was untouched for minutes. A lagging node is the
other risk: without the file of an entry, it must copy the whole shard. `PackCollector` therefore needs twelve consecutive rounds in which
every node of the shard answers and is up to date. Otherwise the daily scrub deletes the pack.

## Results

`scripts/benchmark disk --nodes 1 --cores 3` on an 8-core VM, once for each build. A backlog of about 4.2 GB in 25,100 pushes of
incompressible data is drained, and four minutes of peak load follow. The figures are data directories divided by packed bare repositories.

| Build | Primary | Replica |
|---|---|---|
| Release 0.1.0 | 2.01 | 2.30 |
| Payloads deleted, packs collected | 1.15 | 1.47 |
| Also one compaction after a backlog | 1.08 | 1.26 |

In the second run the primary peaked at about 1.85 before the collector's first deletions, and the replica kept 1.8 GB of blob files, mostly
deleted payloads that no compaction reached. RocksDB's `ttl` and its deletion collector would also compact under steady load, so
`BacklogCompactor` watches the outbox instead. In the third run the compaction probably preceded some repacks, because 1.1 GB of blob files remained.

The load starts on cold JVMs while the drain is being repacked, and saturated the three cores of a site. Push p99 was 1.3 to 5.3 s in the first
two runs. In the third, which had other changes too, 1,450 pushes at the primary and 24,376 fetches failed; the failures that were printed had
status 429. We did not find out whether the VM or the build was slower. The benchmark's final check found no acknowledged push missing.

## What went wrong

The first version derived tips only from ref changes, on the wrong guess that review refs are written that way. A restored site got uploads
to `refs/for/` without their objects, and `RestoreTest` passed because all its reviews had branches. The history checker reports that fault as
failed mirror clones. `RestoreTest` now restores an upload with an LFS file. **A new kind of change that brings objects must be added to
`Records.listTipIds`.**

The same checker run found an older fault: a project that was deleted while the replica recovered never finished its deletion. After both fixes,
`history.CheckHistory --minutes 6 --clients 16 --seed 8801 --faults RESTORE_SITE,KILL_NODE,CUT_LINK --set storage.orphanGracePeriod=30s
--set storage.repackObjectCount=32` had five restores, 11,432 operations and no violation.
