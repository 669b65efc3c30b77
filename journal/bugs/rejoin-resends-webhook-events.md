# A rejoin sent a hook all of its project's events again

**Found by** a tester (a model), on real processes.

**Symptom.** After a rejoin with one orphan, a hook received its 20 earlier pushes again, behind the latest one.

**Cause.** `OrphanedCopies.replaceCopy` discarded the hooks' cursors with the copy's rows. `EventEnqueuer.startCursor` took that for a restore,
and started at the hook's creation.

**Fix.** The new copy inherits, for each hook, the version vector at which its queue was last empty. The new cursor removes those records from the hook's active periods.
Keeping the queue itself would announce orphans that have become rescue refs.

**Cost.** The events since the queue was last empty can repeat. So can all, if the leader fails between the discarding and the next commit.

**Test.** `WebhookRejoinTest`.
