# A claim crashed a replica's nodes, again at each restart

**Found by** a tester, a model.

**Symptom.** In a cut, 2,000 reviews with long descriptions targeted a provisional branch. When the link returned, the replica exited with `OutOfMemoryError`.

**Cause.** A claim is a rename, which copies each open review of the branch into one record. A user's rename is refused past 64 MiB of reads, but the claim had no limit.
It was in the shard's log, so each restart evaluated it again.

**Fix.** The claim has the same limit. Its refusal is final, so the site abandons the claim, and the branch keeps its stored name with all reviews.

A site that the bug has stopped has an unapplied command, for which `UpgradeCheck` refuses an upgrade. It now evaluates a claim among the next eight entries
without storing the result, and passes if that exceeds the limit. A replica that the released build had crashed twice started after the upgrade, abandoned the claim and drained its backlog.

**Cost.** Such a branch does not get its name. A rename in steps would need reviews whose target has two names meanwhile. If a larger heap let such a claim succeed, and the whole
site then lost power directly before the upgrade, the check misses that.

**Tests.** `CommandCostTest.claimOfTheTargetOfTooManyLargeReviewsIsRefusedAndAbandoned`. `UpgradeCheckTest` covers the decision, but not the evaluation of the log.
