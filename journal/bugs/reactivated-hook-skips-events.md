# A reactivated hook skipped its earlier events after a restore

**Found by** an independent tester, a model.

**Symptom.** A hook was deactivated and activated after the backup. The restored site sent only the events after that activation.

**Cause.** The restored cursor skipped everything before the [start point](restored-hook-skips-events.md) of the latest activation.

**Fix.** A deactivation stores the period in which the hook was active, and the start point does not cover the records of those periods.

**Cost.** A hook stores up to 16 periods, and then merges the oldest two, so a restore also sends the events between them.

**Left open then.** Earlier periods go by a record's time at its origin, but live delivery goes by its arrival. A tester, a model, showed both errors with the
backlog of a cut. A restore omits a push that was written before a period and arrived in it. It sends a push that was written in a period and
arrived after it, which the hook never got before; that is a regression of this fix. A wrong clock has the same effects.
A fix needs each project's version vector at both ends of each period, and was not tried.

**Test.** `RestoreSettingsTest.reactivatedHookGetsTheEventsOfEachActivePeriodAgain`, seen to fail.

**Fixed.** Both ends of each period are [version vectors](../events-by-version-vectors.md). The tests are `ActivePeriodsTest` and
`RestoreSettingsTest.reactivatedHookGetsTheBacklogsThatArrivedWhileItWasActive`.
