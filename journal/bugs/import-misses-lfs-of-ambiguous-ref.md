# Import omitted the LFS objects of a ref with an ambiguous name

- **Found by:** An independent tester, which was a model.
- **Symptom:** With a branch named `refs/notes/x`, an import reported success, and an LFS object was missing.
- **Cause:** `git lfs push` looks refs up by their short names, so that branch hid the ref `refs/notes/x`.
- **Fix:** Import passes the object IDs of all refs. A project that an earlier import left incomplete needs `git lfs push --all URL ID`.
- **Cost:** None.
- **Test:** `ImportExportTest.importsLfsObjectsOfBranchesWithAmbiguousNames`, which failed before.
