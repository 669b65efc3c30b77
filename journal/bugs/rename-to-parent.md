# Renaming another site's `a/b` to `a` never succeeded

**Found by** an independent tester, a model.

**Symptom.** Every attempt ended with "ownership changed 8 times during the request".

**Cause.** The push returned the loan of `a/b` directly after deleting it, so the creation of `a` asked for that lease again.

**Fix.** A push moves leases only after all of its updates.

**Cost.** None.

**Tests.** `AtomicPushLoanTest.replacesABorrowedBranchWithItsParentName`.
