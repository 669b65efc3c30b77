# `update-branch` ended an approval although the change was the same

- **Found by:** An independent tester, which was a model, in random stacks. Its script was not kept; these cases were constructed.
- **Symptom:** An approved diff had a part that the target gained, through another review or because a stacked branch had merged it.
  The target then edited that part. The approval counted until `update-branch`, and then was `outdated`.
- **Cause:** `VoteCounter` replayed the whole approved diff on the new base, where that part conflicted.
- **Fix:** If that fails, it replays in two steps. On the approved head's merge base with the new base, the approved diff must give the
  approved head's files. The remaining diff, on the new base, must give the current head's. Several merge bases are combined.
- **Test:** `SquashedParentTest.updateKeepsTheApprovalAfterMainEditsAFileThatTheChildMerged` and
  `updateKeepsTheApprovalAfterMainEditsAFileOfAContainedBranch`, both seen to fail.
- **Cost:** One history walk and up to three merges in memory for each outdated approval, cached.
- **Limit:** An update that reveals an edit which the approved diff omitted still ends the approval.
