# A queued vote was neither pending nor flagged

**Found by.** The developers, models, knew of the loss in a restore. An independent tester, a model, found the rest.

**How it showed.** `legate site status` did not count a queued vote, so an operator could restore a replica without
knowing that it held one. A vote that a revoked token queued often had no audit flag.

**Cause.** The vote was a site-local write, and its record was written later under the catalog version of that time.

**Fix.** A queued vote is now [a record of its site](queued-vote-erased.md). It is in the outbox and the audit log
at once, with the catalog version that authorized it. Like every pending write, it is lost if its site is destroyed
before it is delivered or backed up. Drafts still exist only at their site, so a restore loses those written since the
backup.

**Cost.** None.

**Test.** `QueuedVoteTest.queuedVoteIsPendingWriteOfItsCredential`.
