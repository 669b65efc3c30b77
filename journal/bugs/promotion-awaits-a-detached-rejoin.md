# A promotion waited for ever for a site that was detached during its rejoin

**Found by** the simulator, in `runWithFailovers(566)`. A model diagnosed it.

**Symptom.** The candidate never collected the catalog's records from a detached site with a later term.

**Cause.** The site reported `detached`, so it stored the fence and named its records. But until its catalog admits it, a site follows the primary of its rejoin, so it never sent them.

**Fix.** Such a site answers without copies, like any other that is rejoining (`PromotionSteps.suppliesRecords`). **Cost:** records that only it has are missing until its next rejoin.

**Test.** `SimulationTest.promotionEndsBesideASiteThatWasDetachedDuringItsRejoin`.
