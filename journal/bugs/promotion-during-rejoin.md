# A site could be promoted in the middle of its rejoin

**Found by** a model, by reading the code.

**Symptom.** With the other sites named as lost, a site that had the catalog but not yet its projects could become the primary, and would serve them as empty.

**Cause.** A promotion required only a catalog.

**Fix.** It requires the whole catalog, and `MissingProjects` refuses it with the names of the incomplete copies.

**Cost.** A promotion first reads the state of each project.

**Test.** `PartialCatalogTest`, and `RejoinRelayTest.cutRefusesOnlyTheProjectThatHasNotArrived`.
