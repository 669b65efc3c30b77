# A revoked token read the metrics of a node without a majority

- **Found by:** The developers, which were models.
- **Symptom:** A node that had lost its site's majority accepted a token for `/metrics` however long ago it was revoked.
- **Cause:** That route checked tokens against a copy of the catalog of any age.
- **Fix:** The exception is removed.
- **Cost:** Such a node serves no metrics. `LegateNodeDown` fires for it, as the runbook already assumed.
- **Test:** `StaleCatalogTest.refusesMetricsAtNodeThatCannotLearnOfRevocations`.
