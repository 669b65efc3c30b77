# The primary merged during a cut over a failure or veto at the replica

**Found by.** The developers, models, had recorded it. An independent tester, a model, reproduced it.

**How it showed.** In a cut, the replica acknowledged a failing required status or a queued request for changes, and the
primary then merged its own review to a protected branch.

**Cause.** We had assumed that merging the primary's own review involves no guess. Statuses, threads and queued votes
need no lease, so any site can have one that blocks the merge.

**Fix.** A merge to a protected branch, also by merge when ready or the queue, first receives the review's records from
every site that is not retired. Otherwise it is refused with `site_disconnected` and the site's name. The earlier
behavior remained behind `federation.mergeWhileDisconnected`, which [a setting](../merges-with-many-sites.md) has replaced. The history checker now reports
every merge within a cut, and its clients report failures at any site.

**Cost.** The primary cannot merge to protected branches while any site is disconnected, and its merge
queues are empty meanwhile. Each such merge takes one more round trip for each site other than the primary and the one
that asked.

**Test.** `StatusOrderTest.mergeDuringCutWaitsForFailureAtReplica` and `mergeIsRefusedBeforeCutIsDetected`.
`ReviewThroughCutTest`, `MergeQueueTest` and `HistoryCheckerTest` required the old behavior, and now require the new.
