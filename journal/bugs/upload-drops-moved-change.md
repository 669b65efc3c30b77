# A stale upload dropped a change that a colleague had moved up the stack

- **Found by:** An independent tester, which was a model. Two more showed the case of an amended tip.
- **Symptom:** A colleague moved a change from a stack's first commit to its second. The author uploaded the old stack, rebased or with
  an amended tip. Neither review had the change then.
- **Cause:** `RevisionGuard` accepted the second commit, because its parent had the change, and discarded that parent as outdated.
- **Fix:** Above an outdated commit, a rebase of the current revision is refused unless replaying it gives that revision again. Any commit
  is refused if it lacks an edit of the current revision that the outdated commit has and its review lacks (`OmittedEdits`). An earlier
  revision of a merged review is outdated too.
- **Test:** `StackUploadTest.refusesStackThatWouldDropAChangeThatAColleagueMovedUp` and `refusesAmendedTipThatWouldDropAMovedChange`, both
  seen to fail, and `refusesAmendedTipThatWouldDropAMovedLine`.
- **Regressions:** A tester, also a model, showed two wrong refusals. An equal line in both commits counted as moved; it no longer does if the
  current revision is based on the outdated commit. A split above a merged parent failed the replay, which now needs an open one.
  `acceptsRemovalOfALineThatAnOutdatedParentAlsoAdded` and `acceptsSplitAboveAParentThatMergedAfterARebase` test them.
- **Cost:** Up to two merges in memory for each such commit, and the diffs of the outdated commits. It is also refused if the target has
  gained a part of it, or if the pusher and the colleague each removed an equal line from their change of one file.
- **Limit:** If the colleague also rewrote every moved line or renamed its file, an amended tip replaces that edit, as it does any other.

**Fixed.** A commit that updates a review is refused above an outdated commit on which that review's current revision is not based. No
lines are compared, so the limit and `OmittedEdits` are gone. Two harmless uploads that the tests accepted are now refused. Refusing every
stack with an outdated commit would also stop new work on top of a colleague's review, which can drop nothing.
