# A purge reports `removed` while a `corrupt-*` directory has the secret

**Found by** a tester (a model), on real processes.

**Symptom.** A node finds its database corrupt at a start, moves its data to `corrupt-*`, and refills itself. A later purge reports `removed`,
although that directory's Raft log and database still have the object.

**Cause.** `PurgedObjectEraser.eraseCopies` reads only the open store and logs.

**Fix.** A purge deletes the directory, once the node serves all of its shards again. Until then it stays `pending`.

**Rejected.** Searching the directory: its database is compressed and cannot be opened. Waiting for an operator: the purge would stay `pending` with no visible cause.

**Cost.** Any purge deletes the directory, so an operator who wants to examine it must move it away.

**Test.** `RecoveryTest.purgeDeletesDataThatWasSetAside`, seen to fail.
