# A push during a delayed closing was deleted without a notice

- **Found by:** The history checker, twice in a one-hour run on `3f8ef8a9`. A model read its logs.
- **Symptom:** A deletion answered 202. The primary then acknowledged a push, and deleted it with the project. Its author was not told.
- **Cause:** The deletion changes the catalog first, and then closes the project. A fault delayed the second step. `LateWrites` listed only
  the records that follow the closing in the primary's log.
- **Fix:** It also lists the earlier records whose time is not before that of the catalog's change.
- **A second fault:** A new tester, a model, showed that an edit of the deleting project restarted the interval, which dropped those notices.
  Such an edit now keeps the project's update time.
- **Limit:** The interval compares the clocks of two nodes.
- **Tests:** `LateWritesTest` and `CatalogStateMachineTest.updateDuringDeletionKeepsTheTimeOfTheDeletionRequest`, which failed before their fixes.
- **Cost:** `updated_at` ignores the edits during a deletion.
