# An approval ended after automatic retargets

- **Found by:** Independent testers, which were models.
- **Symptom:** A review moved to `main` with the same diff, but its approval was `outdated`. Either its target had reached `main` through
  two merges, or the target had received another commit before its own review was opened.
- **Cause:** `VoteCounter` followed the approved target through one merge only, and only if the approved tip was a revision of it.
- **Fix:** It follows each merge's commit to the next merge. A branch's last merge also counts if its head contains the tip.
- **Test:** `ReviewTargetTest.approvalSurvivesTwoAutomaticRetargets` and `approvalSurvivesTheMergeOfAParentThatWasOpenedLater`.
- **Cost:** One history walk for each such merge, whenever the approval of a retargeted review is counted.
- **Regression:** A new tester showed that the merge of an earlier branch with the same name then counted too. It must now follow the
  approved revision: `approvalEndsIfOnlyAnEarlierBranchWithItsTargetsNameWasMerged`.
