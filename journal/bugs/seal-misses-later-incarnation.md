# A seal missed an incarnation that its writer never admitted

**Found by** an independent tester, a model.

**Symptom.** Bangalore rejoined while Austin was cut off. Austin was then promoted with both others named as lost. After the link returned, Austin and Bangalore both acknowledged pushes to one branch.

**Cause.** `SealReports` applied a seal only up to the incarnation that its writer knew, so that a replica which has yet to receive a rejoin does not stop the rejoined site.

**Fix.** The terms tell those cases apart. A seal in a later promotion's catalog also ends each incarnation that is admitted under an earlier one.

**Cost.** None.

**Test.** `SealReportsTest`.
