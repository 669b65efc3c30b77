# Removing a duplicate comment detached a colleague's reply

**Found by.** An independent tester, a model.

**How it showed.** A forwarded vote reached the owner but got no answer. The author replied to its inline comment and
resolved the thread, and the voter queued the same draft. After the cut the reply's parent was deleted, and its copy was
a new, unresolved thread.

**Cause.** The voter's site always deleted the forwarded copy, which is the one that the other sites have seen.

**Fix.** The site deletes its own copy of an inline comment, and gives that copy's text and summary to the forwarded
one. If its own copy already has a reply or a resolution, both stay.

**Cost.** The remaining copy reads as edited, and a comment with replies at both sites is listed twice.
A reply that another site writes to the queued copy, between the arrival
of that copy and of its deletion, stays as a thread of its own.

**Test.** `QueuedVotesTest.queueingUnansweredVoteKeepsReplyInItsThread`, and the two tests after it.
