# A cleanly rebased parent blocked its child after its merge

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** A parent branch was rebased without a conflict, and merged. Its child got "main no longer contains", and `update-branch` answered 422.
- **Cause:** The [blocker of a dropped commit](parent-merge-lifts-lost-base.md) outlasted every merge of the parent, also one that had a copy of that commit.
- **Fix:** A base is not lost if the merged parent has a copy of each of its commits, in order: the same message, and the result of a replay.
- **Rejected:** Comparing the parent's total change. A force push that squashes a secret out of the history keeps that total.
- **Test:** `ApprovedChangeTest.cleanlyRebasedParentDoesNotBlockItsChildAfterItsMerge`, seen to fail, and `amendedParentBlocksItsChildAfterItsMerge`.
- **Cost:** One replay for each dropped commit, when the child follows its parent. After an amended or squashed parent, the child still needs a rebase.
