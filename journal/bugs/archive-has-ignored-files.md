# Archives differed from those of `git archive`

- **Found by:** The developers, which were models.
- **Symptom:** Archives ignored `export-ignore`, `export-subst`, `eol=crlf`, `ident` and `working-tree-encoding`.
- **Cause:** They did not read `.gitattributes`.
- **Fix:** They use the attribute parser of merges, which now also matches directories. A file name that is not UTF-8 is converted from Latin-1.
  `FileConverter` applies the conversions as streams, in Git's order. The first `%(describe)` counted the true distance to a tag. Git
  counts more if commit times are equal, so the search now visits commits in Git's order. `TextLayout` wraps and pads, and `Mailmap` maps names.
- **Cost:** A converted file is read two to four times, because its size precedes it. An `export-subst` file is also read before the response begins.
- **Left open then:** A keyword with a relative date, a signature, trailers, forced colors or padding to a column stays unexpanded, which a response header
  says. So does one that wraps or pads other scripts than Latin and Cyrillic. Refusing such an archive would stop downloads that work.
- **Test:** `FileConverterTest` compares 2,000 random files, 3,000 layouts, 40 mailmaps and 200 commits with the installed Git.
  `ClientAnswersTest.omitsTheFilesThatGitArchiveOmits`, `refusesArchiveThatWouldDifferFromGits` and `expandsPlaceholdersInArchive`.
- **Fixed:** Such an archive is now refused with 422, which names the file and the keyword. Nobody who downloads a tarball reads its
  headers, and a wrong version file is worse than none. A keyword above 64 KiB, which had stayed without even the header, is refused too.
