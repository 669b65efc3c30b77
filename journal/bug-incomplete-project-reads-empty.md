# A project read as empty during its snapshot (partly open)

**Found by** a developer, a model, in the source.

**Symptom.** While a snapshot replaced a project's rows, Git listed no refs and the API answered from some of the rows. A primary that
retired the sender meanwhile could create the project again over them.

**Cause.** Only writes checked that the project was complete.

**Fix.** Git's listing and GraphQL refuse with the reason. The primary does not create such a project.

**Open.** REST and the pages still answer from the installed rows. `Dispatcher` should call `LogView.requireComplete` for a project's reads.

**Cost.** A primary that retired the sender must be restored again.

**Test.** `IncompleteProjectTest` and `ProjectSnapshotsTest.primaryDoesNotCreateAProjectOverItsUnfinishedSnapshot`.
