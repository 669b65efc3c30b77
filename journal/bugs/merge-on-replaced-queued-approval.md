# Merge when ready acted on a queued approval that a veto had replaced

**Found by.** An independent tester, a model.

**How it showed.** In one cut, a voter queued an approval and then a veto. When the link returned, the primary merged.

**Cause.** Each queued vote is [a record of its own](queued-vote-erased.md). The approval arrived first, and the
merge did not wait for the rest of the backlog.

**Fix.** A merge to a protected branch [hears from every site](merge-during-cut.md), and the veto overtakes the
backlog. With `federation.mergeWhileDisconnected`, merge when ready still hears from every connected site.

**Cost.** With that key, merge when ready takes a round trip to each connected site.

**Test.** `StatusOrderTest.mergeWhenReadyReceivesVetoThatReplacedQueuedApproval`, and its variant with the key, which
failed before this fix.
