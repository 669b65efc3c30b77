# Pruning deleted the history of live refs

- **Found by** two independent testers, which were models.
- **Symptom:** once a record passed `cluster.recordRetention`, or in a purge, every node of every site deleted commits of live branches,
  tags and review revisions. The refs stayed, and `git clone` failed with `want ... not valid`.
- **Cause:** the visitor of `RefView.scan` returns whether to continue. `PrunePlanner` passed `ref -> roots.add(...)`, which is false for
  the second ref of a commit, so no later ref was a root.
- **Fix:** the planner uses `RefView.forEachRef`, whose visitor returns nothing.
- **Cost:** none.
- **Test:** `PruneTest.pruneKeepsRefsThatSortAfterASharedCommit`.
- **Not undone:** nothing is pruned or purged while a ref is incomplete, and a lost revision's ref cannot be deleted.
  `LostRevisionTest.prunesDespiteALostRevision` is expected to fail; no fix was tried.
