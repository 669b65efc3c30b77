# A superseded check run blocked the merge when it was canceled

**Found by** a tester, a model, who checked the fix for concurrent statuses.

**Symptom.** Run 1 started at the primary, and run 2 succeeded at the replica. After CI had canceled run 1, the merge was refused for its error.

**Cause.** A success listed only the failures that its site had received. Run 1 was still pending then, so its failure seemed concurrent.

**Fix.** A success lists each site's latest status of the context, in any state.

**Cost.** One small row for each commit, context, site and reporter.

**Test.** `RequiredStatusesTest.failureOfASupersededCheckRunDecidesNothing`, which failed before the fix.
