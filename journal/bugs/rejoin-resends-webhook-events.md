# A rejoin sends a hook all of its project's events again (open)

**Found by** a tester (a model), on real processes.

**Symptom.** After a rejoin with one orphan, a hook received its 20 earlier pushes again, behind the latest one.

**Likely cause.** `OrphanedCopies.replaceCopy` discards the hooks' cursors with the copy's rows. `EventEnqueuer.startCursor` takes that for a restore,
and starts at the hook's creation.

**Fix.** No fix tried.

**Test.** None. It needs a promotion and a rejoin on a cluster of its own.
