# After two competing promotions, a rescue replays the push of a revoked token (open)

**Found by** a tester (a model), on real processes.

**Symptom.** Two replicas are promoted without each other. One revokes a token. The other changes its catalog, and then takes a push with that token.
Its rejoin replays the push to the branch instead of keeping it as a rescue ref.

**Likely cause.** Both promotions take one incarnation, so their catalog versions have one range. `OrphanAuthority.getRole` lists only the revocations
above the orphan's version, which belongs to the other history.

**Fix.** No fix tried.

**Test.** `OrphanAuthorityTest.revocationCountsWhateverTheCatalogVersionOfTheOtherHistory` is expected to fail. It forks one catalog and runs no
promotion, so a fix that gives each promotion its own range must adapt it.
