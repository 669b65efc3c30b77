# A parent's merge lifted the blocker of its dropped commit

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** A parent branch was amended to remove a file, which blocked its child. The parent merged, the child followed it to `main`, and its
  merge brought the file back.
- **Cause:** Every retarget cleared the lost bases, also the one with which a review follows its target's merge.
- **Fix:** They stay if the former target was merged into the new one.
- **Test:** `ApprovedChangeTest.parentsMergeKeepsTheBlockerOfItsDroppedCommit`, seen to fail.
- **Cost:** Such a child needs a rebase. A review that is opened after the force push has no former base, and shows the dropped commit as its own.
