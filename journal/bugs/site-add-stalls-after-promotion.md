# `site add` never ended after a promotion

**Found by** an independent tester, a model.

**Symptom.** A new site whose `federation.sites` began with the founding primary, as the manual says, refused every record of the promoted primary.

**Cause.** Without a catalog, a site followed the first configured name, and an announced handover, but no promotion.

**Fix.** Until it has a catalog, a replica follows an admitted site that announces its own later promotion. **Cost:** none.

**Test.** `SiteWithoutCatalogTest.addedSiteFollowsThePromotedPrimary`.
