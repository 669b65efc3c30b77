# A deleted pack stayed mapped

- **Found by** an independent tester, a model.
- **Symptom:** the disk space of a deleted pack with a large index was not freed for minutes.
- **Cause:** the garbage collector unmaps an index, and an idle node never collects its old generation.
- **Fix:** while a deleted pack is mapped, the node requests a concurrent collection. Closing the mapping directly would fail the
  readers that still use the pack.
- **Cost:** at most one concurrent collection a minute.
- **Test:** `DiskSpaceTest.unmapsADeletedPack`.
