# An acknowledged cancellation left another site's request to merge active

- **Found by:** A tester, which was a model, by reading the source. A test then reproduced it.
- **Symptom:** Both sites requested merge when ready in a cut, on a review of the primary. The replica answered a cancellation with 204,
  although the primary's request stayed active and could merge.
- **Cause:** A site that saw only its own request canceled it without the review's owner. It cannot see a request that has not arrived.
- **Fix:** Only the review's owner acknowledges a cancellation. A site that cannot reach it still withdraws its own request, unless it has
  asked for the merge, and answers that the outcome is unknown. A plain refusal would have left no way to undo a mistaken request in a cut.
- **Test:** `ReviewThroughCutTest.cancellationIsNotAcknowledgedWhileTheOwnerMayHaveAnotherRequest`.
- **Cost:** A cancellation on another site's review always takes a round trip, and gets 504 instead of 204 in a cut.
- **Regression:** A new tester showed that a repeat with the same key withdrew a colleague's later request. The withdrawal's ID now
  depends only on the key: `ReviewThroughCutTest.repeatedCancellationLeavesALaterRequestActive`.
- **Second regression:** Another tester, also a model, showed the same after the cut, when the repeat reaches the owner under its own ID.
  While the site sees a request that is later than the withdrawal, the repeat now changes nothing and answers 504 again. Otherwise it
  completes the cancellation: `cancellationThatIsRepeatedAfterTheCutEndsOnlyEarlierRequests`.
