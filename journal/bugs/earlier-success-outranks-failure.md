# An earlier success outranked a later failure

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** In a cut, CI reported `success` at the primary, and ten seconds later `failure` at the replica. The primary's clock was or had been ahead, and the review merged.
- **Cause:** Concurrent statuses were ordered by their logical times, which follow the fastest clock.
- **Fix:** A success lists the failures that its site had received, and any other site's failure outranks it for the merge rules.
- **Test:** `RequiredStatusesTest.successReplacesOnlyTheFailuresThatItsSiteHadReceived`, seen to fail.
- **Tried and undone:** Scanning the commit's statuses at each success. `CommandCostTest` refused that cost, so a table indexes the failures.
- **Rejected:** Letting `pending` win too. CI that reports through two sites would often leave it standing.
- **Cost:** A run that succeeds before another site's failure has arrived must be reported again.
