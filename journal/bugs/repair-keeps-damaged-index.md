# A repaired pack kept its damaged index

- **Found by** an independent tester, a model.
- **Symptom:** after `Repaired a file`, clones at the node failed until it restarted.
- **Cause:** the repair renamed a new file over the damaged one, and the cache kept its mapping of the old inode.
- **Fix:** receiving or publishing a pack drops its cached index.
- **Cost:** none.
- **Test:** `DamagedPackTest.repairReplacesTheMappedIndex`.
