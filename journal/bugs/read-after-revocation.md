# A revoked token read the primary as the link returned

- **Found by:** Two independent testers, which were models.
- **Symptom:** The primary revoked a token during a cut. When the link returned, that token read the flagged audit list through the replica.
- **Cause:** The replica authorized the request before the revocation arrived. Only [writes](forward-after-revocation.md) were checked again.
- **Fix:** After reading another site, a request catches up with the primary's catalog and checks its caller again. That covers the flagged
  list, lease defaults and suspensions, whose calls wait for the catalog's backlog. The list of purges and `site verify` must work while
  the catalog is stopped. They first waited for it for 1.5 s, and then answered. Now the primary checks their caller (`PrimaryAuthorizer`).
  To a revoked caller, the other sites' purge states are `unreachable`.
- **Test:** `ForwardAfterRevocationTest.refusesForwardedReadsOfRevokedToken`, and
  `CatalogRollbackTest.replacementKeepsRevocationsAndReconcilesLifecycles` and `revokedTokenCannotVerifyWhileTheCatalogIsStopped`,
  which failed before the second fix.
- **Cost:** A token that a rolled-back primary lost is refused too, as a new tester, a model, showed. One more round trip for these requests at a replica, and two for the list of purges and each page of `site verify`.
