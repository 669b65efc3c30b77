# Partly open: archives differ from those of `git archive`

- **Found by:** The developers, which were models.
- **Symptom:** Archives ignored `export-ignore`.
- **Cause:** They did not read `.gitattributes`.
- **Fix:** They use the attribute parser of merges, which now also matches directories. A file name that is not UTF-8 is converted from Latin-1.
  `export-subst`, `eol=crlf`, `ident` and `working-tree-encoding` are not applied: that would be a new feature, with Git's whole language
  of log formats. A response header names those that an archive lacks.
- **Test:** `ClientAnswersTest.omitsTheFilesThatGitArchiveOmits`, `namesTheAttributesThatAnArchiveDoesNotApply`, and
  `expandsPlaceholdersInArchive`, which is expected to fail.
