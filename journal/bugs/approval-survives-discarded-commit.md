# The approval of two commits merged one, after another review discarded the first

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** An approved review added a check and removed the old one. A review of a typo brought the first commit to `main` with `git merge -s ours`.
  The approval stayed, and its merge left `main` with neither check.
- **Cause:** `ChangeVerifier` took a commit's ancestry as proof that the target had gained its edits.
- **Fix:** The remainder of a change counts only if [a tip of the target had the rest](../approved-change.md).
- **Test:** `ApprovedChangeTest.approvalEndsWhenAnotherReviewBringsOneOfItsCommitsWithoutItsContent`, and `ChangeVerifierTest.remainderKeepsTheApprovalOnlyIfATipHadTheGainedPart`.
- **Cost:** A search of the ref's history and up to 200 replays, only where the direct replay fails or follows a rename. Trial merges are no longer shared between branches.
