# The scrub deleted files that the Raft log named

- **Found by** an independent tester, a model.
- **Symptom:** a shard had no majority for longer than `storage.orphanGracePeriod`. Afterwards it never served again, with `No node has
  the file`, and in one run two acknowledged LFS objects were lost.
- **Cause:** the scrub kept only the files of the applied state. Its one guard, that the copy had applied an entry since its start,
  holds on any node that keeps running.
- **Fix:** a copy deletes orphans only after it has applied the whole log of a leader that a majority confirms. No other entry that
  exists then can commit. The scrub requires that in three consecutive rounds, which covers a proposal that was on its way to the log when
  a process was paused or a clock jumped. Orphans also stay while a repack may be about to install them.
- **Earlier damage:** a shard applies an entry whose LFS object no node has, and `site verify` names the object. Until it is uploaded
  again, the shard cannot be copied or backed up, and the project's stream stalls. A shard that lost a pack this way stays stopped.
- **Cost:** orphans go up to 30 s later, and stay while the shard has no majority.
- **Test:** `FileStoreTest.scrubKeepsAFileThatAnUnappliedEntryMayName`, `LostFileTest`.
