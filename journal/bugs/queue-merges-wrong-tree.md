# The merge queue dropped a change of a branch whose parent was squashed

- **Found by:** An independent tester, which was a model.
- **Symptom:** A child of a squashed parent had merged another branch and deleted its file. Both were queued and merged, and the target
  kept the file. It was a regression of [the fix for squashed parents](squashed-parent-stays-in-child.md).
- **Cause:** `MergeBuilder` derived the base from the tip of the target branch, but merged onto the previous queue entry.
- **Fix:** It derives the base from the commit onto which it merges, for the queue, stack merges, previews and branch updates. The merge
  check also compares the tree with the reviewed diff if the two have different bases.
- **Test:** `SquashedParentTest.queueAppliesTheChildsDeletionOfAFileOfThePreviousEntry`.
- **Cost:** One more ancestry check in a trial merge.
