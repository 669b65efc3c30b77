# Moving projects between shards

## Problem

A project stayed in the shard that it was first given. A site founded with three nodes has six shards, so at most six nodes led
its existing projects, however many nodes it gained. Balancing counted projects, not bytes or requests.

## Options

| Option | Result |
|---|---|
| Move between any two shards | Rejected. About forty call sites assume that a request which began on a holder can read the project until it ends. |
| Split in place, without copying | Rejected. Rows and files are stored under the shard's prefix, and a snapshot replaces that prefix whole. |
| Each node adopts its own packs from the old shard | Rejected. Applying an entry of one shard would wait for another shard on the same node. |
| **Copy through the target's log, between shards with the same nodes** | Chosen. The new shard then changes nodes as any shard does. |

The price is that a project is copied twice, and that repacked files cross the network in the first copy although each node has
the same objects. Files with equal hashes are hard links.

Finding the last changes by comparing two snapshots would hold writes for a scan of the project. `ProjectExport` instead records
the keys that commits touch, so the handover costs what changed since the previous round: 17 to 107 ms on an overloaded local
cluster, 320 ms under continuous 1 MiB pushes, and 0.6 to 1.1 s on 2-core machines that were saturated by 384 clients.

## What the first run on 30 machines showed

- **Waiting nodes overloaded the site.** A node that is not yet added polled its seeds 50 times a second from several loops. With
  27 of them, the three founders were saturated and a request waited 18 s. Such a node now asks once a second.
- **Splitting first was wrong.** We split all shards before moving any, so that no project would be copied to new nodes twice. On
  saturated founders each split took 25 s, throughput fell from about 660 to 400 pushes a second, and relief would have come
  after 22 minutes. Shards now move while others split, and throughput doubles within two minutes.

## What fault runs found

- A node that installed a snapshot in the middle of an import lost the moved project's packs. After the fix, 101 such snapshots lost none.
- A backup never ended while projects moved, and a hook request got 503.
- Under a bulk import, pushes failed when their shard left a node: first because the node did not wait for its running requests,
  then because an upload had been copied to the previous nodes only.

## Not handled

- A move between shards with different nodes, and merging shards when a site shrinks.
- A split needs space for a second copy of the moving projects on the shard's nodes, so a full node sheds [whole shards](placement.md) only.
- `force-recovery --accept-data-loss` from a copy that predates a move can leave the directory and the shards in disagreement.
  The project is then unavailable.
- The simulator runs the real placement steps with crashes and repeats, but finishes each move within one of its steps. Only the
  history checker has writes during the copying rounds.
