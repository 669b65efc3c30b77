# A project with a reused ID kept the other project's objects

- **Found by:** `CatalogRollbackTest.projectsWithReusedIdsKeepTheirOwnContentAndHooks`, which passed in format 5.
- **Symptom:** The witness misses a rollback of the primary, which then gives a new project an ID that is in use. The rescue moves the new project
  to another ID, with all its pushes. At the rejoined site, the older project then answers `/commits/SHA` for the moved project's commit with 200.
  No ref reaches it, so a reader needs its ID.
- **Cause (read):** `SavedCopies` replaces a copy's rows and keeps its objects, which is right for two histories of one project. Here they are two projects.
- **Proposed fix:** Prune the copy of each ID in `ProjectRescue.listRenumberedIds` when its saved rows are deleted, and before it serves.

## Fixed

A copy with a reused ID is not served while its saved rows exist, so the site keeps relaying its requests to the primary. Once the admission has made
those rows obsolete, `ReusedIdPruner` prunes the copy, and only then are they deleted. The test passes, and was seen to fail.

Deleting the objects with `discard_history` would have been simpler, but the saved rows return if the primary is lost before the admission, and then
need them. Pruning every saved copy would delay each project with orphans by a walk, and drop force-pushed commits before their retention ends.
