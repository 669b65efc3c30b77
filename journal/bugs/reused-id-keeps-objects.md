# Open: a project with a reused ID keeps the other project's objects

- **Found by:** `CatalogRollbackTest.projectsWithReusedIdsKeepTheirOwnContentAndHooks`, which passed in format 5.
- **Symptom:** The witness misses a rollback of the primary, which then gives a new project an ID that is in use. The rescue moves the new project
  to another ID, with all its pushes. At the rejoined site, the older project then answers `/commits/SHA` for the moved project's commit with 200.
  No ref reaches it, so a reader needs its ID.
- **Cause (read):** `SavedCopies` replaces a copy's rows and keeps its objects, which is right for two histories of one project. Here they are two projects.
- **Proposed fix:** Prune the copy of each ID in `ProjectRescue.listRenumberedIds` when its saved rows are deleted, and before it serves.
