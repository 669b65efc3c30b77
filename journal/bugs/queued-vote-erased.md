# A refused or second vote erased a queued vote

**Found by.** An independent tester, a model.

**How it showed.** In a cut, a reviewer queued a request for changes and then voted again through GitHub's API, which
answered 503. The veto and its text were never sent, and the review merged. A second queued vote erased the first one's
text.

**Cause.** A queued vote was a mark in its user's draft. The draft has one summary, and every later vote, even a refused
one, was saved over it.

**Fix.** The voter's site publishes a queued vote at once, as an ordinary record with its comments. The record needs no
lease: it sets the user's `LatestVote`, of which the greatest logical time wins, and `ReviewView` adds such votes to the
owner's version of the review. Identity, credential, request ID, audit entry and delivery are thus those of any write. A
refused vote no longer touches the draft, and neither a published nor an unanswered vote removes another saved summary.
If a user queues a draft whose unanswered attempt did reach the owner, their site deletes the owner's copies when they
arrive. We rejected a site-local list of immutable votes, which would have needed its own handling in site status,
archiving, the audit log, the request table and merges.

**Cost.** Format 5: two tables and a kind of change. Each read of an unmerged review, also in a push, makes one more
range read, which is nearly always empty. A queued vote can be replaced, like any vote, but no longer withdrawn. A vote
that is refused with 503 is no longer saved as a draft. `VoteQueue` remains only to publish what format 4 queued.

**Test.** `QueuedVoteTest.refusedOrSecondVoteKeepsQueuedVote`, `QueuedVotesTest`, `ReviewConvergenceTest`.
