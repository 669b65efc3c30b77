# A stacked branch showed the files of its squashed parent

- **Found by:** An independent tester, which was a model.
- **Symptom:** After a parent merged by squash or rebase, the retargeted child showed the parent's changes as its own, lost its approval,
  and conflicted where both edit one line.
- **Cause:** The child's branch still has the parent's original commits, so Git's merge base precedes them.
- **Fix:** `CopiedParents` derives the base that Git would find had the parent merged with a merge commit. The diff, the votes and the
  merge all use it. We had assumed that a fix needs a new commit on the author's branch, but reviews of one commit were already replayed in this
  way. Nothing is stored, so existing reviews and manual retargets are covered.
- **Limits:** Git's base applies if the child never targeted the parent, or in some cases of
  [two bases](squashed-parent-with-two-bases.md). The method `merge` still brings the parent's original commits into the history. Copying the child's commits
  instead would refuse a branch with a resolved conflict.
- **Test:** `SquashedParentTest` and `ReviewTargetTest.childOfASquashedParentShowsOnlyItsOwnFiles`.
- **Cost:** A request that needs the base of a branch with several revisions lists them once. The merged tree can differ from that of
  `git merge`, which would keep a line of the parent that the child reverted.
