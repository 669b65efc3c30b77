# A queued approval replaced a later veto

**Found by.** An independent tester, a model.

**How it showed.** A queued approval replaced the same user's later request for changes: when that was cast at the owner
during the cut, when a restore brought the approval back, and when its request was repeated under its `Idempotency-Key`.

**Cause.** The owner took votes in the order of arrival. A queued vote had no time, and was stored under no request ID.

**Fix.** A queued vote is now [a record of its site](queued-vote-erased.md), under the user's request ID, so a
repeat or a restore cannot send it again. Each vote has the logical time of its user's site, and the latest counts. The
owner refuses a forwarded vote that precedes the user's latest. A vote that format 4 queued has no time, so it replaces
neither a request for changes nor a vote of format 5.

**Cost.** One more row for each voter. If one user votes at two sites during one cut, the sites' clocks decide which
vote is later.

**Test.** `QueuedVoteTest.queuedApprovalKeepsLaterVetoAtOwner` and `repeatOfQueuedVoteHasNoEffect`, `QueuedVotesTest`.
