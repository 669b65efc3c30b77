# An interrupted project snapshot lost LFS objects and assets

- **Found by** an independent tester, a model.
- **Symptom:** after a cut longer than `storage.orphanGracePeriod` during a project snapshot, the receiving site answered 500 for LFS
  objects and release assets.
- **Cause:** the files travelled with the first chunks and their rows with later ones, so the scrub took them for orphans. A project
  move or a shard snapshot between those chunks would have omitted them too.
- **Fix:** each file travels with the chunk that has its row. The scrub deletes no file of a project whose snapshot is unfinished.
- **Cost:** none.
- **Test:** `FileStoreTest.keepsFilesDuringAProjectSnapshot`.
