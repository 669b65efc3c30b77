# Blame gave all lines to the user who renamed a file

- **Found by:** An independent tester, which was a model.
- **Symptom:** After a rename that kept 55 of 100 lines, blame gave all 100 to the renamer. Git gives 55 to their author.
- **Cause:** JGit follows renames from 60% similarity, and Git from 50%.
- **Fix:** Blame uses Git's threshold. Where a diff can align equal lines in several ways, such as a closing brace, the histogram diff can
  still choose another commit than Git's default.
- **Test:** `BrowseServiceTest.followsRenameThatKeepsJustOverHalfOfTheLines`.
