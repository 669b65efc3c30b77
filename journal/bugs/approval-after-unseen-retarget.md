# An approval counted for a retarget that its voter had not seen

- **Found by:** An independent tester, which was a model.
- **Symptom:** A reviewer read a review. The author retargeted it, which enlarged its diff. The approval with the `commit_id` that the
  reviewer had read then counted, and unreviewed code merged.
- **Cause:** A retarget is a revision with the same head, and `commit_id` selected the latest one, even over the draft's own.
- **Fix:** A draft keeps its revision if that has the named head. Otherwise an approval is refused if its commit has an earlier revision
  with another target, whose approval would not hold for the commit's latest one. The client then names the `revision`. A pending review
  stores that earlier revision, and only its submission as an approval is refused.
- **Test:** `ClientAnswersTest.pendingApprovalKeepsItsRevisionThroughARetarget`, and the tests of `ReviewTargetTest` with "ambiguous" in their names.
- **Cost:** After such a retarget and until the next push, a GitHub client that always sends `commit_id` cannot approve. Its user needs
  the page or the `legate` command. A vote that names neither field still applies to the current revision, except as the submission of a
  pending review that does not exist. One optional field in the draft.
- **Regression:** The first fix ignored `commit_id` if there was no draft and it named the current head, so a concurrent push got the
  approval. A new tester showed this. It is corrected; only that tester's script covers the race.
  A later fix refused the submission of a draft of only comments: `ReviewTargetTest.draftOfOnlyCommentsIsAPendingReview`.
- **Undone attempt:** It deferred the whole check to the submission. A tester passed it with a push and a reset, and with a separate review
  that cleared the draft. The first also worked for a direct approval, because the check asked whether the approval would count at that
  time. It now compares only the two revisions.
