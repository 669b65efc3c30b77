# After two competing promotions, a rescue replayed the push of a revoked token

**Found by** a tester (a model), on real processes.

**Symptom.** Two replicas are promoted without each other. One revokes a token. The other changes its catalog, and then takes a push with that token.
Its rejoin replayed the push to the branch instead of keeping it as a rescue ref.

**Cause.** `OrphanAuthority` listed only the revocations above the orphan's catalog version, which belonged to the other history.

**Fix.** The rescue of a catalog whose promotion is an orphan stores the version before that promotion, for each stream that can have followed it (`CatalogForks`).
Every revocation after that version counts against their orphans. A separate range of versions for each promotion would not do: the lost one can have the higher range.

**Cost.** If the log of that catalog no longer has the promotion, every revocation of the author's credentials counts.

**Test.** `OrphanAuthorityTest`, with an equal and a higher incarnation.
