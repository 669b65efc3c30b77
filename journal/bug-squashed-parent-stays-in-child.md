# Open: a stacked branch shows the files of its squashed parent

- **Found by:** An independent tester, which was a model.
- **Symptom:** After a parent merges by squash or rebase, the retargeted child shows the parent's changes as its own, loses its approval,
  and conflicts where both edit one line.
- **Cause:** The child's branch still has the parent's original commits, so Git's merge base precedes them. The diff is what a merge would
  bring.
- **Fix:** None. It needs a new commit on the author's branch, which the server does not make unasked. `git rebase --onto` resolves it.
- **Test:** `ReviewTargetTest.childOfASquashedParentShowsOnlyItsOwnFiles`, expected to fail.
- **Cost:** None.
