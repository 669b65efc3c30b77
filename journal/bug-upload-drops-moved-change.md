# A stale upload dropped a change that a colleague had moved up the stack

- **Found by:** An independent tester, which was a model.
- **Symptom:** A colleague moved a change from a stack's first commit to its second. The author uploaded the rebased old stack. Neither
  review had the change then, and both merged with their approvals.
- **Cause:** `RevisionGuard` took the second commit for a rebase, because its parent had the change, and discarded that parent as outdated.
- **Fix:** Above an outdated commit, a rebase of the current revision is refused unless replaying it gives that revision again.
- **Test:** `StackUploadTest.refusesStackThatWouldDropAChangeThatAColleagueMovedUp`, seen to fail.
- **Open:** A tip whose content was amended is no rebase, so it still drops the change, and needs a new approval. Two new testers, which were
  models, showed that. `StackUploadTest.refusesAmendedTipThatWouldDropAMovedChange` is expected to fail.
- **Cost:** Up to two merges in memory for each such commit. It is also refused if the target has gained a part of it.
