# A site without a catalog survived a promotion, and never received it

**Found by** an independent tester, a model.

**Symptom.** A site that was being added, or had empty disks, stalled after a promotion while `/readyz` answered 200. After the promotion of a restored primary it
replayed the catalog up to the backup, and accepted a token that had been revoked since.

**Cause.** `PromotionDriver` counted every serving site as a survivor, but one without a catalog stores no fence, and so refuses the records of the new term.

**Fix.** Only a site that answers with a fenced catalog survives. Any other is sealed, and detaches at the next heartbeat. Storing a fence in the empty catalog was not tried:
empty disks that replaced a replica would then keep its incarnation.

**Cost.** The operator must rejoin that site.

**Test.** `SiteWithoutCatalogTest.promotionSealsASiteThatItCannotFence`.
