# Partly open: a child with two merge bases shows its squashed parent

- **Found by:** An independent tester, which was a model.
- **Symptom:** A child that had merged a newer target, or a branch that the target gained later, showed the files of its squashed parent,
  lost its approvals and conflicted where it edited the parent's lines.
- **Cause:** The parent's head and the merged commit are both merge bases, and `CopiedParents` then used Git's base.
- **Fix:** The parent's head stays the base if every file that the other base changed is equal in the child and the target. The other base
  cannot affect the merge then. The diff keeps those files, as it did before the parent merged.
- **Open:** If either side edits such a file, Git's base applies and the symptom returns. As with `git merge`, a line of the parent that the
  child reverted then stays. The parent's head alone would give a [wrong tree](bug-queue-merges-wrong-tree.md). The exact base is a merge of
  both bases, which would have to be stored and replicated, because votes and comments name their base.
- **Test:** `SquashedParentTest.childThatMergedMainKeepsItsDiffAndApproval` and `childKeepsItsApprovalWhenABranchThatItContainsMerges`.
  `childOmitsItsParentAfterMainEditsAFileThatTheChildMerged` is expected to fail.
- **Cost:** A request for such a child compares four trees.
