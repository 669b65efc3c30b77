# A purge reports `removed` while a `corrupt-*` directory has the secret (open)

**Found by** a tester (a model), on real processes.

**Symptom.** A node finds its database corrupt at a start, moves its data to `corrupt-*`, and refills itself. A later purge reports `removed`,
although that directory's Raft log and database still have the object.

**Likely cause.** `PurgedObjectEraser.eraseCopies` reads only the open store and logs.

**Fix.** No fix tried.

**Test.** None. It needs a site of three nodes with a damaged database.
