# The merge queue built an up-to-date rebase for ever

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** A review on the tip of its target entered the queue with the method `rebase`. CI started ten builds in a minute, and it never merged.
- **Cause:** The queue's commit was the review's head. CI's `pending` for the queue then blocked the review, which left the queue and entered again.
- **Fix:** While the head is the queue's commit, only the queue judges its statuses. The first fix copied the head, and [dropped its signature](queue-drops-signature.md).
- **Test:** `MergeQueueTest.upToDateRebaseKeepsItsCommitAndStaysInTheQueueDuringItsBuild`.
- **Cost:** The head's earlier success can merge it before CI starts on the queue's branch, which has the same commit.
