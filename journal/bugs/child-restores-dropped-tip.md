# A child that was pushed before its parent restored a dropped commit

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** A stack was rebased, and the child was pushed first. The parent was then amended to remove a file, and merged. The child had no blocker, and its merge brought the file back.
- **Cause:** Only the base that a revision stored could count as lost. The parent's next tip was the shown base, but no revision had it.
- **Fix:** `DroppedTips` reads the target's later force pushes from its history, for the blocker and for the next revision's facts.
- **Test:** `ApprovedChangeTest.childThatWasPushedBeforeItsParentDoesNotRestoreItsDroppedCommit`, seen to fail.
- **Cost:** Each check of a merge reads the target's updates since the revision, and tests the ancestry of those that are not merges.
- **Limit:** It reads the first 1,000 updates, and stops at a rename of the target.
