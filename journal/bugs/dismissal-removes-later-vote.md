# Dismissing an old approval removed a later veto

**Found by.** An independent tester, a model.

**How it showed.** An administrator dismissed an approval by its ID. Its user's later request for changes disappeared,
and the review merged.

**Cause.** The command named only the voter.

**Fix.** The API and the page also name the vote's summary. The review's owner refuses with 409 if the voter has
replaced that vote.

**Cost.** A replaced vote cannot be dismissed. The tester's script expects 200, so it ends in a harness error at the 409.

**Test.** `SupersededResultTest.dismissalOfReplacedApprovalKeepsVeto`.
