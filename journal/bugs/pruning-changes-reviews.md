# Pruning changed the answers about reviews

- **Found by:** An independent tester, which was a model.
- **Symptom:** After `cluster.recordRetention`, a review whose base had been dropped merged by itself, a valid approval became
  `contributor` on some nodes, and a merged review whose target was deleted showed no changes.
- **Cause:** `RevisionRanges` and `Contributions` read former tips that no ref retains, and substituted a result when those were missing.
- **Fix:** `ReviewRoots` lists each revision's target tip, the merge commits and the former tips of source branches. Prunes keep them, and
  snapshots carry them. A purge still removes them, and an earlier release may have. A revision without its target tip then cannot merge,
  and a voter whose push is missing counts as a contributor on every node of the site. A merge stores the base of its change,
  which the review's head retains, so a purge of the target no longer empties a merged review.
- **Test:** `ReviewPruneTest`. `PurgedTargetTest.reviewThatMergedInFormat4KeepsItsChange` was expected to fail.
- **Cost:** Those commits stay on disk, and a prune reads all reviews and their timelines. After a purge in a target, its open reviews
  from that time need a new revision.
- **Not undone:** A review that merged before the upgrade has no stored base. It shows no changes if its target is deleted and its target
  tip is gone. No fix was tried: the surviving commits do not determine the base, so a purge would have to store it first.
  A push that was pruned before its branch got a review makes its pusher a contributor.

**Fixed.** Every revision [stores its base](../review-facts.md), and the owner publishes it for older ones. Where the target's tip was gone
before that, the answer is "unavailable" (`PurgedTargetTest`). A push that was pruned before its review opened still makes a contributor,
which errs on the safe side. Any new revision used to lift the blocker of a lost base; a revision now inherits the lost commits that it
still contains (`ReviewFactsTest.lostBaseBlocksUntilARevisionOmitsIt`).
