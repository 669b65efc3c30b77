# A child with two merge bases showed its squashed parent

- **Found by:** An independent tester, which was a model.
- **Symptom:** A child that had merged a newer target, or a branch that the target gained later, showed the files of its squashed parent,
  lost its approvals and conflicted where it edited the parent's lines.
- **Cause:** The parent's head and the merged commit are both merge bases, and `CopiedParents` then used Git's base.
- **Fix:** The merge [combines both bases](renaming-parent-gives-wrong-tree.md). The parent's head stays the base of the diff, unless
  the child has edited a file that the other base changed. The diff keeps those files, as it did before the parent merged.
- **Open at first:** After such an edit, the diff starts at Git's base, because one from the parent's head could hide a revert. It shows the parent's
  files, approvals end, and a merge that differs from it is refused until `update-branch`. The combined base would have to be stored and
  replicated to serve as the diff's, because votes and comments name their base.
- **Open at first, without a squash:** Any review with several merge bases is shown from the newest one, so it shows files that the target has, and
  its approvals end. That happens if a branch has merged `main`, and its parent or another branch that it contains then merges with a merge
  commit. A model saw it in random stacks. `childThatMergedMainOmitsAParentWithAMergeCommit` was expected to fail. Counting approvals against
  the combined base was rejected: they would then hold for a shown diff that their voters have not seen.
- **Test:** `SquashedParentTest.childThatMergedMainKeepsItsDiffAndApproval`, `childKeepsItsApprovalWhenABranchThatItContainsMerges` and
  `childOmitsItsParentAfterMainEditsAFileThatTheChildMerged`. `childOmitsItsParentAfterEditingAFileThatItMerged` was expected to fail.
- **Cost:** A request for such a child compares four trees.

**Fixed.** A base is now the [list of all merge bases](../review-facts.md#several-merge-bases), and the diff starts at their merge. Both
tests pass, and a criss-cross merge gives the tree of `git merge-tree` (`ReviewFactsTest`).
