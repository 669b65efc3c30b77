# The repair of an LFS object skipped a file that was altered at the same size

**Found by** an independent tester, a model.

**Symptom.** The file was altered on every node of a site. The runbook's `git lfs push --object-id` exited with 0 and sent nothing.

**Cause.** `FileStore.has` compared only the size.

**Fix.** An LFS object that a scrub or `legate site verify` found altered counts as absent until it is replaced or passes a check.
The mark is in memory, so the upload must follow a verification since the node's start. **Cost:** none.

**Test.** `MissingContentTest.uploadRepairsAnLfsObjectThatIsAlteredAtTheSameSize`.
