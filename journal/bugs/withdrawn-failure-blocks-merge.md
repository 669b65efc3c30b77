# A failure that its author had withdrawn at another site blocked the merge

**Found by** a tester, a model, who checked the fix for concurrent statuses.

**Symptom.** CI succeeded. The review's author reported `failure` at the replica, and then `success` at the primary. The merge was refused for her failure.

**Cause.** The check for concurrent failures compared them only with the success that counts, which was the older one of CI.

**Fix.** It also skips a failure that a success of the same account had received.

**Cost.** None.

**Test.** `RequiredStatusesTest.authorWithdrawsAnotherSitesFailureOnlyAfterItHasArrived`, which failed before the fix.
