# A deploy key's request stopped every merge queue of its project

- **Found by:** An independent tester, which was a model.
- **Symptom:** After a deploy key pushed with `review.auto_merge`, no queue branch was built for any target, and nobody was told.
- **Cause:** A key has no account, so `MergeQueue` could not create the committer. Any exception ended the pass over all queues.
- **Fix:** An entry whose requester lacks write permission fails, which cancels its request as on a branch without a queue. So does an entry
  that causes any other permanent error. Stored entries are released at the next pass.
- **Test:** `MergeQueueFailureTest.deployKeysRequestDoesNotStopTheQueue`. Other permanent errors have no test.
- **Cost:** None.
