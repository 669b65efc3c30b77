# The approval of two edits merged one

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** The uploader moved one of two approved edits into a new parent commit, and then amended it out of that parent. The approval held, and
  the other edit merged alone.
- **Cause:** The approved change was compared only with the current revision, on a parent that never reached the target.
- **Fix:** Once a review can merge, each approval of another diff is also replayed on the target, and must give the merged tree.
- **Test:** `ApprovedChangeTest.approvalOfTwoEditsDoesNotMergeOne`, alone and as a stack, seen to fail; `ChangeVerifierTest`.
- **Cost:** One more merge in memory for each approval that carried over, and a few if that one differs, cached.
