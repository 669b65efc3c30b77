# Open: a push after a rename reaches the renamed project

- **Found by:** An independent tester, which was a model.
- **Symptom:** While the metadata shard's leader paused, a client renamed `p`, created a new `p` and pushed to it at another node. The
  branch was stored in the renamed project.
- **Cause:** A rename returns although a node has not confirmed it, and that node resolves the name in its old copy of the catalog.
- **Fix:** Not attempted yet. A rename should wait for `maxCatalogStaleness` if a node is silent, and former names need a current
  catalog.
- **Test:** `StaleCatalogTest.resolvesNoReusedNameToItsFormerProject`, marked as expected to fail.
