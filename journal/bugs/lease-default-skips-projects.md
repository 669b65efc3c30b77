# Lease defaults missed transferred and unarchived projects

**Found by** an independent tester, a model.

**Symptom.** Only a project that was active in the organization when the cursor passed it got the scope.

**Cause.** The cursor over project IDs never returned.

**Fix.** The cursor also keeps the inactive projects that it passed, and the catalog version up to which it has seen transfers.

**Cost.** The primary reads the list of projects once for each default after a change of the catalog.

**Test.** `ProjectSettingsAcrossSitesTest.leaseDefaultReachesATransferredProject`.
