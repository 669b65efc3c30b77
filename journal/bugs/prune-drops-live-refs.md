# Pruning deleted the history of live refs

- **Found by** two independent testers, which were models.
- **Symptom:** once a record passed `cluster.recordRetention`, or in a purge, every node of every site deleted commits of live branches,
  tags and review revisions. The refs stayed, and `git clone` failed with `want ... not valid`.
- **Cause:** the visitor of `RefView.scan` returns whether to continue. `PrunePlanner` passed `ref -> roots.add(...)`, which is false for
  the second ref of a commit, so no later ref was a root.
- **Fix:** the planner uses `RefView.forEachRef`, whose visitor returns nothing.
- **Cost:** none.
- **Test:** `PruneTest.pruneKeepsRefsThatSortAfterASharedCommit`.
- **Second fix:** nothing was pruned or purged while a ref was incomplete, and a lost revision's ref cannot be deleted. `RefCheck` now passes
  if only tips of review refs are missing, and every copy in the shard answers, from verified indexes, that it lacks them too.
  A copy that has one, lacks a pack or does not answer still stops the job.
- **Cost:** in such a project, each prune, purge and repack of pruned objects needs every node of the shard. A prune can drop ancestors of
  the lost commit that nothing else reaches. Other sites are not asked, and their copies are not affected.
- **Consequence:** a purge in such a project made a restored site need a [snapshot, which stalled](snapshot-meets-lost-revision.md).
- **Not undone:** the revision stays unreadable, and `legate site verify` names it. A branch or tag with a lost commit stops prunes until it
  is repaired or deleted.
- **Tests:** `LostRevisionTest`, whose prune was seen to fail, and `LostRevisionLookupTest`.
- **Open:** a tester, a model, found that a purge stays `pending` at a site that has a revision which the review's owner lost. That site keeps
  serving the object, and a repeated `PUT` names no ref. Only the owner runs `PurgeWorker.replaceRevisions` for a review, and its missing commit
  reaches no purged object. No fix was tried. `LostRevisionPurgeTest` is expected to fail.

**Fixed,** for the pending purge: every site that finds an affected revision asks the review's owner to replace it. Letting the owner replace
each revision that it has lost would have destroyed unaffected ones that another site still has. `LostRevisionPurgeTest` passes, and now also waits for `removed`.
