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
- **Left open then:** A hook without start points still skips such a push, because nothing recorded which records preceded its activation. Deactivating
  and activating it stores them.
- **A project that was created in a cut** has an empty point for its organization's hook. A tester, a model, showed that a restore through a snapshot
  then rebuilt only the events after the activation's time. It now rebuilds all, unless the project was transferred. That includes the old events of a
  project that was deleted at the activation. The test is `organizationHookRebuildsTheEventsOfACutForNewAndTransferredProjects`.
- **Open, without a test:** With a `recordRetention` of 1 s at the restored site, that hook got neither the backlog nor a push directly after the recovery.
  Probably its cursor started after the log was trimmed, and took the trimmed records as processed (read).
- **Fixed:** A hook without [periods](../events-by-version-vectors.md) gets all that the site receives after its backup
  (`LegacySettingsTest.restoredHookWithoutStartPointsGetsPushFromBacklog`). A cursor with periods starts at their version vector, so it no longer
  takes trimmed records as processed. The test above passed one run with that retention; the suite does not use it.
