# A stack merged in part

- **Found by:** Independent testers, which were models.
- **Symptom:** Under `strict`, the parent merged and its outdated child was refused. So was a merge commit in a rebase under linear
  history. Twelve reviews that were 5,000 commits behind waited 60 s for memory and stopped partway. Closing the top review during the
  merge also stopped it.
- **Cause:** Each review merged in a record of its own, after a prediction that missed some rules and could not cover later changes.
  The request's memory estimate summed the history walks of all checks and merges, although each walk had ended.
- **Fix:** Better predictions came first, and left the concurrent change. Now the target's owner checks and builds each merge on the
  result of the one before, borrows all leases together, and commits one record. Each step releases its estimate.
  The record keeps one ref update for each review, because `CommitReviews` finds a commit's review through the ref's history.
- **Test:** `StackMergeTest`, and `RecordSorterTest` for the order of these ref updates in rebuilt webhooks.
- **Cost:** A stack whose reviews have different targets is refused. Other merges to the target wait for the whole stack, and a push to
  it restarts the computation. A cut during the recall locks all reviews of the stack instead of one.
