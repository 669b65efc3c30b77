# A cleanly rebased parent blocked its child after its merge (open)

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** A parent branch was rebased without a conflict, and merged. Its child got "main no longer contains", and `update-branch` answered 422.
- **Cause:** The [blocker of a dropped commit](parent-merge-lifts-lost-base.md) outlasted every merge of the parent, also one that had a copy of that commit.
- **Tried and undone:** A base did not count as lost if the merged parent had a copy of each of its commits, in order: the same message, and the result of a replay.
  A second tester (a model) showed that the child's merge base then stayed the fork from `main`. `update-branch` silently dropped the child's deletion of a file that the parent had added, and `main` kept the file.
  A fix must also use the matched commit as the child's base.
- **Rejected:** Comparing the parent's total change. A force push that squashes a secret out of the history keeps that total.
- **Workaround:** `git rebase --onto main OLD_PARENT`.
- **Tests:** `ApprovedChangeTest.cleanlyRebasedParentDoesNotBlockItsChildAfterItsMerge` is expected to fail. `childOfARebasedParentIsNotUpdatedWithoutItsDeletion` guards against the undone fix.
