# An approval outlasted an edit that was hidden before its target's creation

- **Found by:** A model that read the fix of [an earlier bug](approval-survives-discarded-commit.md).
- **Symptom:** `git merge -s ours` brought one commit of an approved review into a branch without its edit. After that branch was renamed, or the
  target was created from it, the approval counted for the remaining commits alone.
- **Cause:** `TargetHistory` trusted every commit that the target had under its present name from the start.
- **Fix:** The history continues through renames, and then in a protected branch whose update the target inherited. Without either, the first tip
  must contain the approved edits. For a rename of a file, the first parents of that tip stand in for the former tips.
- **Rejected:** The history of any branch that had the first tip, because a writer can forge one. First parents alone, because the author of a merge
  chooses their order.
- **Test:** `ApprovedChangeTest.newBranchInheritsTheHistoryOfItsCommits`, seen to fail for a creation, and the cases of `ChangeVerifierTest` with a
  first tip, seen to fail.
- **Cost:** An approval ends if a new target comes from an unprotected branch that gained some of the approved commits and then edited their lines.
