# A recovering primary refused `legate site add`

**Found by** an independent tester, a model, in [the first fix](restore-before-site-add.md).

**Symptom.** The primary waited for a replica whose address it lacked, and answered the documented command with 503.

**Cause.** The route was not among those that a recovering site serves.

**Fix.** It is now. The answer says that the site is recovering, so the command does not report a copy.

**Cost.** None.

**Test.** `AddedSiteTest.recoveringPrimaryTakesTheAddressesOfAReplica`.
