# A reactivated hook skipped its earlier events after a restore

**Found by** an independent tester, a model.

**Symptom.** A hook was deactivated and activated after the backup. The restored site sent only the events after that activation.

**Cause.** The restored cursor skipped everything before the [start point](bug-restored-hook-skips-events.md) of the latest activation.

**Fix.** A deactivation stores the period in which the hook was active, and the start point does not cover the records of those periods.

**Cost.** A hook stores up to 16 periods, and then merges the oldest two, so a restore also sends the events between them.

**Limit.** Earlier periods go by a record's time, so a wrong clock or a backlog can add or omit an event at their edges.

**Test.** `RestoreSettingsTest.reactivatedHookGetsTheEventsOfEachActivePeriodAgain`, seen to fail.
