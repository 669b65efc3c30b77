# An import did not copy the LFS objects that an earlier one had skipped

- **Found by:** An independent tester, which was a model.
- **Symptom:** After `--skip-lfs`, the same import without it printed "unchanged", exited with 0 and copied nothing.
- **Cause:** A project with all refs counted as complete.
- **Fix:** `--skip-lfs` leaves a marker in the work directory, and an import that finds it copies the objects. It needs the same
  `--work-dir`, because nothing short of a clone shows which objects the refs need.
- **Test:** `ImportExportTest.importsLfsObjectsThatAnEarlierImportSkipped`.
