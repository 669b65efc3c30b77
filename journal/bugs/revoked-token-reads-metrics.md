# A revoked token read the metrics of a node without a majority

- **Found by:** The developers, which were models.
- **Symptom:** Such a node accepted a token for `/metrics` however long ago it was revoked.
- **Cause:** That route checked tokens against a copy of the catalog of any age.
- **Fix:** It authenticates as every other route does.
- **Cost:** A node without a majority serves no metrics, so `LegateNodeDown` fires for it.
- **Test:** `StaleCatalogTest.refusesMetricsAtNodeThatCannotLearnOfRevocations`.
