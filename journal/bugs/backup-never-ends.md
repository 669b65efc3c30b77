# A backup did not end while projects were created

**Found by** an independent tester, a model.

**Symptom.** `backup create` repeated its copy silently for as long as projects with the default branch `master` were created.

**Cause.** The hash of [an earlier fix](backup-splits-settings.md) included each such project, and the repeats had no limit.

**Fix.** The hash omits projects that were never updated, because their first record protects the default branch. Each repeat is reported.

**Cost.** The command fails if settings change during each of 50 passes.

**Test.** `ChangeDuringBackupTest.projectCreationDoesNotRepeatTheCopy` and `failsIfSettingsChangeDuringEveryPass`.
