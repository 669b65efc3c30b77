# The primary's loss during a rejoin's snapshot destroyed an intact copy

**Found by** an independent tester, a model.

**Symptom.** A retired replica without orphans needed a snapshot for its rejoin. The primary was lost during the transfer. The replica's promotion then never ended,
and the project that it had held was gone.

**Cause.** Only a copy with orphans was set aside. A snapshot overwrote an adopted copy from its first chunk on.

**Fix.** The first chunk duplicates the rows of a complete copy that is not admitted, also the catalog's, in bounded steps. The last chunk deletes the duplicates. If the site takes
another incarnation between the two, they return like those of any saved copy.

**Rejected.** Treating the copy as one with orphans: it would lose its log and its hooks' positions in every such rejoin, and a trim or purge after the adoption would still force an unprotected snapshot.

**Cost.** Such a snapshot writes the copy's rows once more, and needs their space until it ends. An admitted replica that gets a snapshot, because a purge overtook its backlog, still saves nothing.

**Test.** `FailoverTest.lastSiteIsPromotedWithTheCopyThatASnapshotWasReplacing` and `wholeSnapshotStaysAlthoughTheAdmissionNeverArrives`.
