# An approval counted for a retarget that its voter had not seen

- **Found by:** An independent tester, which was a model.
- **Symptom:** A reviewer read a review. The author retargeted it, which enlarged its diff. The approval with the `commit_id` that the
  reviewer had read then counted, and unreviewed code merged.
- **Cause:** A retarget is a revision with the same head, and `commit_id` selected the latest one, even over the draft's own.
- **Fix:** A draft keeps its revision if that has the named head. Otherwise an approval or a pending review is refused if it would count
  for the latest revision of its commit, but not for one with another target. The client then names the `revision`.
- **Test:** `ClientAnswersTest.pendingApprovalKeepsItsRevisionThroughARetarget`, and
  `ReviewTargetTest.refusesApprovalOfACommitThatARetargetMadeAmbiguous`.
- **Cost:** After such a retarget and until the next push, a GitHub client that always sends `commit_id` cannot approve or start a pending
  review. Its user needs the page or the `legate` command. A vote that names neither field still applies to the current revision.
- **Regression:** The first fix ignored `commit_id` if there was no draft and it named the current head, so a concurrent push got the
  approval. A new tester showed this. It is corrected; only that tester's script covers the race.
- **Open:** A pending review is refused even if it would only comment. An attempt deferred the check to its submission as an approval, and
  was undone: a tester passed that check with a push and a reset, and with a separate review that cleared the draft.
  `ReviewTargetTest.acceptsPendingCommentOnACommitThatARetargetMadeAmbiguous` is expected to fail.
