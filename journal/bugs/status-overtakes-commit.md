# A status overtook its commit

**Found by.** An independent tester, a model.

**How it showed.** While a backlog drained, the primary sent a `status` event for a commit that could not be fetched
there.

**Cause.** A status shares no key with the push of its commit and required no object, so it was delivered early.

**Fix.** The payload of a status or a new check run requires its commit. A site that lacks the commit leaves the record
to the stream.

**Cost.** Such a status waits for the backlog. A status keeps its commit from being pruned while its payload is
retained.

**Test.** `StatusOrderTest.statusNeverPrecedesItsCommit`.
