# A child of a squashed parent that renamed a file merged the wrong tree

- **Found by:** An independent tester, which was a model.
- **Symptom:** The child had merged the target's edit of the renamed file. If the target or the child then reverted that edit, the merge
  dropped the revert.
- **Cause:** `CopiedParents` compared paths to decide that the second merge base had no effect, and missed the rename.
- **Fix:** No merge omits a base. It combines those that Git would find had the parents merged with merge commits. Paths only select the
  base of the diff, and a merge that brings anything which that diff lacks is refused.
- **Test:** `SquashedParentTest.refusesTheChildsRevertThatItsDiffOmits`, seen to fail, and `mergeKeepsTheTargetsRevertInAFileThatTheParentRenamed`.
- **Cost:** A check of such a child merges its bases twice. A refused child needs `update-branch` or a rebase.
- **Regression:** A tester showed that a child got the cached trial merge of another review with its head, so a hidden revert merged. The
  cache's key now has the bases; see `cachedTrialOfAnotherReviewDoesNotHideTheChildsRevert`.
