# The merge queue could not merge under `required_signatures`

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** A signed, up-to-date review entered the queue with the method `rebase`, and was canceled because its commit "is not signed".
- **Cause:** The [fix of an endless rebuild](queue-rebuilds-fast-forward.md) always copied the head, and a copy has no signature.
- **Fix:** The queue fast-forwards again. While its commit is the head, `MergeRules` leaves that commit's statuses to the queue's own blocker, so `pending` removes no entry.
- **Test:** `MergeQueueTest.upToDateRebaseKeepsItsCommitAndStaysInTheQueueDuringItsBuild`, seen to fail.
- **Cost:** If the target moves during that build, the review leaves the queue until the build of its head has succeeded.
