# An approval followed a move that no tip of the target had

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** A review of a typo brought a move of `example.conf` to `production.conf` into the history of `main`, with `git merge -s ours`. An approved edit of the
  example was rebased onto that move, kept its approval, and merged into `production.conf`.
- **Cause:** `ChangeVerifier` took [any ancestor of the target](approval-survives-discarded-commit.md) as a state of the target.
- **Fix:** A rebase or a rename needs a base [whose content the target had](../approved-change.md). Other renames must appear from a former tip, or lead to a new path.
- **Test:** `ChangeVerifierTest.rebaseOntoADiscardedMoveEndsTheApproval` and `editDoesNotFollowADiscardedMoveBackward`. Two further examples keep the approvals of honest stacks.
- **Cost:** That of the same search.
