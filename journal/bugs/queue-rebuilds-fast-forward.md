# The merge queue built an up-to-date rebase for ever

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** A review on the tip of its target entered the queue with the method `rebase`. CI started ten builds in a minute, and it never merged.
- **Cause:** The queue's commit was the review's head. CI's `pending` for the queue then blocked the review, which left the queue and entered again.
- **Fix:** The queue copies the head instead of a fast-forward.
- **Test:** `MergeQueueTest.buildOfAnUpToDateRebaseDoesNotBlockItsReview`, seen to fail.
- **Cost:** The copy has another ID and no signature, like every other rebase by the queue.
