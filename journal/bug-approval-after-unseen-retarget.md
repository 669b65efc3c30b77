# Partly open: an approval counted for a retarget that its voter had not seen

- **Found by:** An independent tester, which was a model.
- **Symptom:** A reviewer saved a pending review with its `commit_id`. The author retargeted the review, which enlarged its diff. The
  approval with that `commit_id` then counted, and unreviewed code merged.
- **Cause:** A retarget is a revision with the same head, and `commit_id` selected the latest one, even over the draft's own.
- **Fix:** A draft keeps its revision if that has the named head.
- **Open:** Without a draft, an approval of the old diff and one of the new diff are the same bytes in GitHub's API, so no rule separates
  them. Refusing both would leave such clients unable to approve a retargeted review. The review's page names the revision.
- **Test:** `ClientAnswersTest.pendingApprovalKeepsItsRevisionThroughARetarget`.
- **Regression:** The first fix ignored `commit_id` if there was no draft and it named the current head, so a concurrent push got the
  approval. A new tester showed this. It is corrected; only that tester's script covers the race.
