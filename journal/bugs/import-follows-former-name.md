# Import wrote to a project that had been renamed or transferred

- **Found by:** An independent tester, which was a model.
- **Symptom:** An import into a former name advanced `main` of the transferred project, and printed only the old name.
- **Cause:** The importer did not compare the name in the server's answer with the requested one.
- **Fix:** It refuses a former name, and names the project.
- **Test:** `ImportExportTest.refusesImportIntoFormerNameOfAnotherProject`.
