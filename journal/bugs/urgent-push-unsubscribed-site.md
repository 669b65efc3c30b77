# An urgent push waited for a site that does not store the project

**Found by:** an independent tester, a model.

**Symptom:** The push took 25 s, and said "not yet confirmed" of a site that would never get it.

**Cause:** `OutcomeReporter` waited for the site's peers, whatever their subscriptions.

**Fix:** It waits only for the sites that store the project, and says so if there is no other.

**Cost:** None.

**Test:** `RelayedProjectTest.urgentPushSaysThatOnlyThePrimaryStoresTheProject`.
