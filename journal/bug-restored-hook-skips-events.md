# A hook from after the backup skipped events after a restore

- **Found by:** The developers, which were models, in the source.
- **Symptom:** A hook that was created during a cut got a push from the other site's backlog, but not again after a restore. A wrong
  clock could likewise skip events or add earlier ones.
- **Cause:** The restore lost the hook's cursor, and the hook then skipped all records with a time before its activation.
- **Fix:** An activation stores each project's version vector in site settings, which a restored site recovers with the hook. The logical
  time is stored too, because a restored site reuses the sequence numbers of lost records.
- **Cost:** An activation or a deletion writes one more catalog record for each 5,000 projects. A hook that format 4 activated still restarts
  by time. If a restored site lost records from before the activation, and its clock is behind their time, it skips as many new ones.
- **Test:** The hook of the lagging project in `RestoreSettingsTest`, which got no event before the fix.
- **Open:** A hook without start points still skips such a push, because nothing recorded which records preceded its activation. Deactivating
  and activating it stores them. `LegacySettingsTest.restoredHookWithoutStartPointsGetsPushFromBacklog` is expected to fail.
- **Open, without a test:** A tester, a model, showed that an organization's hook skips the backlog of a project that was created in a cut, if the restore
  needs a snapshot. That project's start point is empty, so `EventEnqueuer` rebuilds only from the activation's time. An attempt rebuilt everything for an
  empty point. In its one test run, with a retention of 1 s, the restored hook did not even get a later push. That is undiagnosed, so the attempt was dropped.
