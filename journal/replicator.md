# A deterministic replicator, and a faster drain

## Problem

Each project's stream was a blocking thread, and the simulator ran a copy of its logic. A drain used a small part of a fast link.

## Design

`Replicator` decides what a node sends to one peer, without a thread or a clock. There is one for each link, not for each shard,
because the window and the credit belong to the link. [The receiver and recovery](receiver-and-recovery.md) followed, and then
[more work on the drain](drain-rate.md).

The rewrite had two bugs. The simulator found that an unstored acknowledgement outlasted the peer's restore. The history checker found a
node that sent no backlog after a restart; a division by a credit of zero explains its logs, but the run was not repeated.

## Measurements

Each site had three 4-core virtual machines, 190 ms and 1 Gbit/s apart, with 70 pushes and 350 fetches a second. Their network is
tunneled and takes a third of a core. Each figure is one run, and the changes were not measured alone.

| Build | One 300 MB push | Backlog | Mbit/s | Primary's push p99, connected and draining |
|---|---|---|---|---|
| f27a6de | 16.8 s | 25,000 updates, 3 GB | 107 | 60 ms, 199 ms |
| Blobs in packs, 10 connections, no credits | 13.6 s | The same | 215 | 62 ms, 60 s; 55 pushes failed |
| Also copying chunks as they arrive, with credits | 7.7 s | 12 MB updates, 6 GB | 453 | 106 ms, 6.8 s; 10 pushes failed |

A primary node wrote 2.1 to 2.6 bytes for each byte of small updates, and 1.3 to 1.4 for large ones. The goal of 90% of the link is missed.

## Wrong guesses

- **The slow start of the credit limits one large push.** Removing it saved 3 s. The copy inside the site began only after the last
  chunk and took 5 s, and each chunk woke all waiting chunks.
- **Slow commits show every kind of congestion.** They stayed fast while users queued for processors, and while one node refused reads
  because it lacked a file that the majority had. `LoadSensor` now watches both, and a file waits briefly for every healthy node.
