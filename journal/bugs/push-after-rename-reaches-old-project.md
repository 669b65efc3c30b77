# A push after a rename reached the renamed project

- **Found by:** An independent tester, which was a model.
- **Symptom:** While the metadata shard's leader paused, a client renamed `p`, created a new `p` and pushed to it at another node. The
  branch was stored in the renamed project.
- **Cause:** A rename returned although a node had not confirmed it, and that node resolved the name in its old copy of the catalog.
- **Fix:** A rename, transfer or deletion waits for `maxCatalogStaleness` if a node is silent. A former name is resolved only in a
  current catalog. A creation that takes a former name waits too, because the rename may have run at another site.
- **Cost:** Those requests take 5 s while a node is down. A request under a former name costs a round trip inside the site.
- **Test:** `StaleCatalogTest.resolvesNoReusedNameToItsFormerProject`, and `resolvesNoNameThatAnotherSiteReleasedToItsFormerProject`,
  which was seen to fail first.
