# The rescue of a retired site dropped a request for changes

**Found by** an independent tester, a model.

**Symptom.** A user replaced an approval with a request for changes at the review's owner, which was then retired. After the rescue,
the review merged on the approval.

**Cause.** The rescue kept only queued requests for changes. An owner's vote is part of the review update, whose votes it discards.

**Fix.** The request becomes a queued vote with its original time, so a later vote still replaces it. A queued vote on a review that a
restored primary lacks is now skipped, like its comment (read, not tested).

**Cost.** Approvals and dismissals are not rescued, so a request that was withdrawn at the retired site must be withdrawn again.

**Test.** `ReviewRescueTest`.
