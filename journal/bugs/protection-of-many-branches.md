# A rule over 60,000 branches of a replica could not be created

**Found by** a tester (a model), on real processes.

**Symptom.** The request got 429 after 185 s, although all those branches were deleted.

**Cause.** The recall borrows 500 scopes a record, and the first loans return before the last arrive.

**Fix.** After a record with 100 or more recalls or loans, the primary returns none of that project's loans for `federation.progressTimeout` (`RecentLoans`). A refused request still returns its own at once.

**Rejected.** Letting any new loan prolong the others: in a busy project no lost loan would ever return.

**Cost.** Another loan of that project can return 20 s later.

**Test.** `RecentLoansTest.firstLoanOfABulkRecallLastsUntilTheRecallStops` covers the timing. No test in CI creates 60,000 branches.
