# A node that got a former shard back became a second leader

**Found by:** an independent tester, a model.

**Symptom:** A node returned after its shards had been rebuilt elsewhere, and copied a snapshot of one of them. In a
partition it then won an election under its old membership. Both sides acknowledged a push, and one push was lost.

**Cause:** The membership was stored in files beside the log, and a snapshot replaced them only if the node was a member. The
old list then held at a current log position. A crash directly after the import had the same effect. The Raft simulation
missed it because its snapshots carry their membership.

**Fix:** The membership is a row of the shard, written with the entry that changes it, so every snapshot has the membership
of its own position. A copy from an earlier release writes the row from its files when it first opens. A copy that has
already applied the entries of a second leader keeps failing with `Cannot put an entry`, and needs an empty data directory.

**Cost:** One more row for each shard, in format 5.

**Test:** `SnapshotMembershipTest`.

**Rerun.** The tester's script needs the returning node to get a former shard while it still has that copy, and on the fixed build it
ended without reaching that state. Another tester, a model, wrote a variant that reaches it. It showed the bug on `9f4fdfa5`, and passed on `e34bc77f`.
