# An updated child merged its squashed parent's commits again

- **Found by:** An independent tester, which was a model.
- **Symptom:** After `update-branch`, a child listed its parent's original commits. A squash took their author and trailers, and a rebase
  replayed them on the target or conflicted.
- **Cause:** Only the base of the diff excluded those commits, and after the update that base is a commit of the target.
- **Fix:** The list of commits also excludes the head of each parent whose copy the child contains.
- **Test:** `SquashedParentTest.updatedChildOmitsItsParentsCommits`, seen to fail.
- **Cost:** None.
