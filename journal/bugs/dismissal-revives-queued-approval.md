# A queued approval counted after its voter's later veto of format 4 was dismissed

- **Found by:** An independent tester, which was a model.
- **Symptom:** A user queued an approval, and then requested changes at the review's owner, both in format 4. An administrator dismissed
  the veto. After the upgrade the approval arrived, and counted.
- **Cause:** A vote of format 4 has no `LatestVote`, so after its dismissal nothing replaced the approval.
- **Fix:** Dismissing such a vote stores its time. An approval that format 4 queued has no time, so it does not count if its user has no
  vote but once requested changes on the review. That user is added to the attention set.
  One that format 5 queued does not count if the summary of that request is later.
- **Test:** `QueuedVotesTest.approvalOfUnknownTimeStaysReplacedByVetoThatFormat4Dismissed`, `staysReplacedByLaterVetoThatFormat4Dismissed` and
  `staysReplacedWhenLaterVetoOfEarlierFormatIsDismissed`. All emulate the rows of format 4.
- **Cost:** The user must also vote again if the dismissed veto was the earlier vote. Reading a review scans its comments if
  its owner changed it between the queuing and the arrival of an approval, until its next change.
