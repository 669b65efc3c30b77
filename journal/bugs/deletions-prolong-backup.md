# Deletions of projects prolonged a backup, which held project moves

**Found by** the history checker, in a one-hour run on `e0b37580`. A model read its logs.

**Symptom.** Two moves of one project did not end within 180 s each. No project of that site moved from 08:17:56 to 08:26:11.

**Cause.** A backup holds all moves, and one backup ran from 08:18:13 until after 08:25:44. Its first pass took about 40 s, but the nodes logged
"admin is backing up shard 0", which ends a pass, 17 times. The two sites acknowledged 65 deletions of projects meanwhile, and each changed
the [hash of its shard's settings](backup-splits-settings.md).

In a run with three sites on `e63c6661`, a backup of 17 passes took 280 s, and a move did not end either.

**Fix.** The hash treats a deleted project as an active one. A backup can therefore have a project that is deleted in the catalog and open in its shard, so bringing
a deleted project back first closes it, if it is open.

**A regression,** found by an independent tester, a model: a project that was brought back and unarchived during a backup was active but
read-only after a restore without peers. `ProjectInitializer` at a restored primary now reopens each active project.

**Cost.** Bringing a project back needs its shard at the primary. A restored primary evaluates one more command for each project that was
ever updated, and such a project stays read-only until then.

**Archiving** repeated a pass too. The hash now ignores every lifecycle. Closing archived projects in `ProjectInitializer` would leave them
writable for a moment, so `LifecycleRepair` closes and reopens projects before a primary's recovery ends. That costs the recovery two
commands for each project that is archived or was ever updated.

**A project that was created and deleted** after its shard's copy had no rows to close. A tester, a model, brought it back after a restore,
and it accepted a push. `LifecycleRepair` now creates and closes every project that is neither active nor erased, at two commands each.

**Open.** The first update of a project that was created with another default branch than `main`, such as its archiving, still repeats a
pass, because the catalog does not say which field changed.

`site add` needs no repeat, because [the list of sites is applied again](backup-splits-retirement.md) (read).

**Tests.** `ChangeDuringBackupTest.projectDeletionDoesNotRepeatTheCopy`, `restoreCompletesAnUndeletion`,
`archivingAndUnarchivingDoNotRepeatTheCopy` and `projectCreatedAndDeletedDuringBackupIsUndeletedAsArchived`. The last two were seen to fail.
