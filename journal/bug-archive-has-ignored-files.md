# Partly open: archives differ from those of `git archive`

- **Found by:** The developers, which were models.
- **Symptom:** Archives ignored `export-ignore`.
- **Cause:** They did not read `.gitattributes`.
- **Fix:** They use the attribute parser of merges, which now also matches directories. `export-subst` is still not applied, and a file name
  that is not UTF-8 is converted from Latin-1.
- **Test:** `ClientAnswersTest.omitsTheFilesThatGitArchiveOmits`, and `expandsPlaceholdersInArchive`, which is expected to fail.
