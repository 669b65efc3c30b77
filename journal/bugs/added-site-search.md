# Search at an added site omitted earlier reviews

**Found by** an independent tester, a model.

**Symptom.** The results and the dashboard lacked them, and were not marked as incomplete.

**Cause.** The index skipped a project until the record that joins the site, which follows those reviews.

**Fix.** It skips only a project without any state.

**Cost.** Each node rebuilds its search index once after the upgrade.

**Test.** `AddedSiteTest.searchFindsReviewsFromBeforeTheSiteJoined`.
