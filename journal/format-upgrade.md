# Upgrading without the old rules

## Problem

The Raft log holds commands, and every node evaluates them. A node that stopped behind the others
evaluates the remaining commands after an upgrade, so format 3 kept each old rule behind
`formatVersion() >= n`. That was five small gates. Format 4 replaces the handling of repeats, the
merge handoff and the lease rules, and gates for those would keep a second state machine alive.

## Options

| Option | Result |
|---|---|
| Keep the gates | Rejected: every removed mechanism would stay in the code. |
| Refuse to start with unapplied entries | Insufficient: a node that was down receives the entries later, from the leader. |
| Evaluate by the new rules and compare checksums | Not built: it needs a digest of the whole shard at one position. |
| **Copy the state** | Chosen. |

Members already compare logs after every start. They now also report the highest index that any of
them had applied before it started. A member that reaches a command of an earlier format at or below
that index copies a snapshot. Above it, no member has evaluated the command, so all use the new rules.
A node without a vote in the metadata shard always copies, because that shard has no packs.

The cost is a full copy of a shard for a node that had missed writes, which the runbook avoids by
blocking users before the stop. `format-3.zip` was written by f27a6de with six killed nodes: one has
the last writes only in its log, and two lack them.

One case is not exact. After a power loss of all nodes, directly followed by the upgrade, a command
can have been acknowledged and be applied on no disk. The new rules then evaluate it. If they write
other bytes than a peer has received, the handshake stops that project, with both histories kept.

## Format 6: refusing the inexact case

Format 5 answered that case with 39 conditions on a command's format, in 20 files, and still left 11 of 380 sampled commands inexact.
Format 6 deletes them all, and refuses the upgrade instead (`UpgradeCheck`).

| Option | Result |
|---|---|
| Each node checks its own log | Rejected. A node that merely lagged would refuse after its peers had upgraded, and the old release would then have no majority. |
| Stop the shard when it reaches such a command | Rejected. The other shards have written the new format by then, so the old release cannot finish the command. |
| Refuse if any log has a command beyond the highest applied index | My first rule, dropped before it ran. A leader that stops last can keep a background command that it never committed, so a clean stop could be refused again and again. |
| **Exchange reports before the store's format is raised, and refuse if a majority can hold such a command** | Chosen. A silent or empty node counts as holding it. |

A command that only a minority holds was never acknowledged or sent, so the new rules may evaluate it. `StoredDataSetTest` builds the
refused state from the data set of format 5, and checks that the stores keep their format. No test then starts the old release on them.

## `available = -1 < 0` in Ratis

Seen once, in `StateMachineUpdater`, while a leader stepped down. It is a race inside Ratis 3.3.1, read
in its source and not reproduced. `PendingRequests.setNotLeaderException` closes a semaphore by
subtracting its whole limit, and then empties the map of requests without a lock. If the applying thread
removes a request in between, `ResourceSemaphore.release` asserts that the count is not negative. No
patch in `RatisPatches` touches either side. Ratis then closes the member, and `Replica` reopens it in
recovery. The proposer repeats its batch, which its session makes safe.
