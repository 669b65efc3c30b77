# A revert also undid another review's change

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** A review contained a fix that had already been squashed into the target. Its merge added only a feature, but its revert removed the fix
  too.
- **Cause:** The revert reversed the review's diff, and not what its merge had changed.
- **Fix:** If the merge brought only that review, the revert reverses the difference between the target before and after it.
- **Test:** `ReviewReplayTest.revertKeepsTheEditThatTheTargetAlreadyHad`, seen to fail.
- **Cost:** One more merge in memory. After a push that also brought other commits, the revert still reverses the review's diff.
