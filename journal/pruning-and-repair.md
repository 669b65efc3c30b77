# Pruning and repair when every node repacks alone

## Problem

Nodes of a shard must agree on which objects exist, because a push is checked on one node and applied
on three. They should not have to agree on packs, or every repack would cross the network.

## Options

| Option | Verdict |
|---|---|
| Each node drops unreachable objects older than a grace period, as `git gc` does | Rejected on paper. Node A accepts a push that builds on an unreachable commit which node B has dropped. |
| The leader repacks and ships the result | Rejected on paper. Every rewrite becomes network traffic and a Raft decision. |
| A Raft command lists the IDs to drop; repacks never drop anything else | Built. |

The command writes tombstones, which take effect at once, and raises a prune epoch that every checked
payload carries. The next full repack removes the bytes. A plan is sorted with referrers first, so a
prefix of it keeps the store closed under reachability and a large prune can be split.

A plan is valid for one log position, so at first sight a busy project would never be pruned. The
planner therefore catches up: after the long walk it marks only from the records that arrived meanwhile.

## Mistakes found

- **A log position does not identify a project's refs.** Installing a project snapshot replaces refs
  without appending a record, so a plan made before it was still accepted afterwards and could have
  dropped reachable objects. Found by reading the installer, and confirmed by a test that failed. The
  installation now raises the prune epoch, and a plan names the epoch that it saw.
- **A file's age does not prove that it is an orphan.** After a whole-site outage longer than the grace
  period, a pack named by a committed entry that no node had yet replayed looked unreferenced on all of
  them. Found by reading. Cleanup now waits until the replica has applied an entry since its start.
- **A per-push object limit is not a memory limit.** Several pushes just under it could exhaust the heap
  together. Pushes and repacks now reserve from one budget for the node.

## Repair

Replacing the whole shard from a snapshot would have been the least code, but it moves the shard to fix
one file. A pushed pack or an LFS file is copied from a peer by its hash. No peer has a repacked file, so
the peer streams all of the project's objects and the damaged node parses them like a push.

zlib's checksum does not cover an entry's type or its index offset, so the reader hashes every object
that it decodes. The JDK's SHA-1 was about 8% of the samples in a profile of repacking, which includes the
output's own hashes. A test alters each byte of a pack file in turn: every fetch either fails or returns
the original bytes.
