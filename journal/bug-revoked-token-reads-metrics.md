# Open: a revoked token reads the metrics of a node without a majority

- **Found by:** The developers, which were models.
- **Symptom:** Such a node accepts a token for `/metrics` however long ago it was revoked.
- **Cause:** That route checks tokens against a copy of the catalog of any age.
- **Fix:** Not attempted yet. Remove `Authenticator.authenticateHeaderInCopy`; `LegateNodeDown` then fires for such a node.
- **Test:** `StaleCatalogTest.refusesMetricsAtNodeThatCannotLearnOfRevocations`, marked as expected to fail.
