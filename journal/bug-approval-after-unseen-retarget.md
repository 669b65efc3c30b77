# An approval counted for a retarget that its voter had not seen

- **Found by:** An independent tester, which was a model.
- **Symptom:** A reviewer read a review. The author retargeted it, which enlarged its diff. The approval with the `commit_id` that the
  reviewer had read then counted, and unreviewed code merged.
- **Cause:** A retarget is a revision with the same head, and `commit_id` selected the latest one, even over the draft's own.
- **Fix:** A draft keeps its revision if that has the named head. Otherwise an approval is refused if it would count
  for the latest revision of its commit, but not for one with another target. The client then names the `revision`.
- **Test:** `ClientAnswersTest.pendingApprovalKeepsItsRevisionThroughARetarget`, and
  `ReviewTargetTest.refusesApprovalOfACommitThatARetargetMadeAmbiguous`.
- **Cost:** After such a retarget and until the next push, a GitHub client that always sends `commit_id` cannot approve.
  Its user needs the page or the `legate` command. A vote that names neither field still applies to the current revision.
- **Regression:** The first fix ignored `commit_id` if there was no draft and it named the current head, so a concurrent push got the
  approval. A new tester showed this. It is corrected; only that tester's script covers the race.
  It also refused a pending review that would only comment. The draft now stores that its commit has several revisions, and only its
  submission as an approval is refused.
