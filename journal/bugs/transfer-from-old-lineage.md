# A backup read from a node of an old lineage

**Found by:** an independent tester, a model.

**Symptom:** After a forced recovery, a lost machine started again. `backup create` read shards from it, and the backup
verified without acknowledged pushes.

**Cause:** A source compared only its applied index with the request. Repairs, snapshots, reads of the log and the majority
for an upload had the same gap.

**Fix:** Those requests name their lineage, and a copy of another one refuses them. Single files need no check, because their
SHA-256 is verified.

**Cost:** None.

**Test:** `LineageTest.backupDoesNotReadFromNodeThatWasDeclaredLost`.
