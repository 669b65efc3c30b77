# Each backup downloaded all rows again

- **Found by:** A developer, a model, who read it.
- **Symptom:** The route sent every chunk of rows, also those that the backup directory had. The backup itself was right.
- **Cause:** `Dispatcher` reads the body of every write first, so `BackupRoutes` found an empty stream instead of the list of known chunks.
  The test of incremental backups did not use HTTP.
- **Fix:** The route takes the body that was read. No other route outside Git, LFS and assets opens the stream.
- **Cost:** None.
- **Test:** `IncrementalBackupTest`, seen to fail.
