# A switchover skipped a deleted project in transfer, which no site could then write

**Found by** a tester (a model).

**Symptom.** A former primary subscribed again, and took the role back while a deleted project's snapshot was on its way. After the project's restore, both sites refused every write.

**Cause.** The new primary took an empty copy whose ID it had issued for a project that it had yet to create, and never asked for its handover. It had issued that ID in an earlier term.

**Fix.** Only a project that the catalog created after the handover needs none. The switchover now waits for the snapshot.

**Test.** The tester's script passes on real processes. The suite has no test.
