# A project read as empty during its snapshot

**Found by** a developer, a model, in the source.

**Symptom.** While a snapshot replaced a project's rows, Git listed no refs and the API answered from some of the rows. A primary that
retired the sender meanwhile could create the project again over them.

**Cause.** Only writes checked that the project was complete.

**Fix.** Git's listing, GraphQL and the project's other reads answer 503 with the reason. The primary does not create such a project.

**Cost.** One more local read for each REST request or page. Those check before they open their own view, so one that races with the first
chunk can still see missing rows. A primary that retired the sender must be restored again.

**Test.** `IncompleteProjectTest` and `ProjectSnapshotsTest.primaryDoesNotCreateAProjectOverItsUnfinishedSnapshot`.
