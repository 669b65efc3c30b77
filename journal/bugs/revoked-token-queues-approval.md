# Not a bug: a revoked token's queued approval completed a merge

- **Found by:** An independent tester, which was a model.
- **Symptom:** The primary revoked a token during a cut. The token queued an approval at the replica. After the cut, another user's merge
  when ready succeeded with it. The audit log flagged the vote.
- **Why it stays:** A revocation holds at another site when it arrives, and what that site has acknowledged is kept and flagged. A vote is
  such a complete write, whereas [merge when ready](revoked-token-merges-when-ready.md) uses its credential later. Ending a vote with
  its token would end approvals at each routine rotation. Ending only later votes needs the clocks of two sites, which
  [can be wrong](fast-clock-drops-events.md).
- **Remedy:** A vote counts only while its voter can write, and no protected merge happens in a cut. Suspending the user at the primary
  therefore prevents the merge. The manual now says so.
- **Test:** `QueuedVoteTest.queuedApprovalOutlastsItsTokenButNotItsVotersAccess`.
