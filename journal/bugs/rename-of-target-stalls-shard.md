# Renaming the target of another site's reviews stopped the shard

**Found by** a tester, a model.

**Symptom.** The primary renamed a branch that 1,500 reviews of a replica targeted. The shard took no write for 45 s.

**Cause.** The rename borrows each review. For each lease row, `LentReviews.declareAccesses` read all lent reviews, to find those whose source branch is that scope.

**Fix.** It does so only if the scope is a branch. With 2,000 reviews the rename took 7.1 s on a busy machine, and no push waited for more than 0.5 s.

**Cost.** None. A command that changes leases still reads all lent reviews once.

**Test.** `CommandCostTest.loanOfAReviewReadsNoOtherLentReview`.
