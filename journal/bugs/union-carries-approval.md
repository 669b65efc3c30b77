# The approval of one line merged unreviewed code

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** The upper review of a stack corrected one line of a block that the lower one added. The uploader replaced the lower commit by one that
  sets `merge=union`, cherry-picked the upper one, which then added the whole block, and merged the lower review into a branch of her own. The
  approval carried over, and the block reached the protected branch.
- **Cause:** The replay of the approved change read the attributes of the uploader's base, and a union keeps the lines around an edit. The dependency
  check accepted a parent that had merged into any branch.
- **Fix:** A replay that compares changes treats a union as a conflict unless it has only the two sides' edits. A parent must have merged into the
  review's target, or the target must have its merge.
- **Rejected:** Using the target's attributes alone. A target with a real `merge=union` would still take the lines of a dropped parent.
- **Test:** `ApprovedChangeTest.uploadersUnionAttributeCarriesNoApprovalOver`, `targetsUnionAttributeBringsNoLineOfADroppedParent` and
  `parentThatMergedIntoAnotherBranchBlocksItsChild`, all seen to fail; `ChangeVerifierTest`.
- **Cost:** A merge whose union would keep a removed line, or repeat lines, needs a rebase and a new approval.
