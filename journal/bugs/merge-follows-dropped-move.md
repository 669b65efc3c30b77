# A merge edited a file that the review did not show

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** A lower commit moved `production.conf` to an example, and the upper one edited the example. The move was amended away. The upper review
  then merged its edit into `production.conf`.
- **Cause:** The merge replayed the commit from its former parent, and took the dropped move for the target's move back. Nothing checked the result of
  a commit with one parent.
- **Fix:** Every merge checks its tree against the shown diff and each approved one. From a base that the target lacks, it follows only renames that
  the target's own history has.
- **Test:** `ApprovedChangeTest.editDoesNotFollowADroppedMoveBackward`, seen to fail; `editFollowsTheTargetsRenameAfterItsParentWasSquashed` and
  `ChangeVerifierTest` keep real renames working.
- **Cost:** One more merge in memory for each review and tip of its target, cached.
