# An approval ended after two automatic retargets

- **Found by:** An independent tester, which was a model.
- **Symptom:** In a stack of three branches, the middle one merged into the lowest, and that into `main`. The top review had the same
  diff as before, but its approval was `outdated`.
- **Cause:** `VoteCounter` followed the approved target through one merge only.
- **Fix:** It follows each merge's commit to the review that merged that commit's branch in turn.
- **Test:** `ReviewTargetTest.approvalSurvivesTwoAutomaticRetargets`.
- **Cost:** None.
