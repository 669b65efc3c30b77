# Opening many reviews of one commit crashed a node

**Found by** a tester, a model.

**Symptom.** Pushes that each opened 50 reviews with 60,000-character descriptions slowed from 0.3 to 38 s. After 56 of them, a node exited with `OutOfMemoryError`.

**Cause.** A thread dump showed `Contributions.findMergeId`. To find an earlier merge of its head, each new review loaded all reviews with that head into one list. All
branches had the same commit. A request reserves at most 64 MiB for the rows that it reads, so nothing refused it.

**Fix.** `ReviewView.listByHead` loads one review at a time, for all callers. The search for a merge skips the open reviews by their index. The commit page and the Branches page read only the numbers.

**Rejected.** An index of the merged heads: it is a shared table, which the records of earlier formats must not write.

**Cost.** A new review of a commit with over 16 reviews still reads one small index row for each of them, and for each open review.

**Test.** `CommandCostTest.searchForTheMergeOfAHeadLoadsNoneOfItsManyOpenReviews`.
