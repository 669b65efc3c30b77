# Blame named other commits than Git's

- **Found by:** An independent tester, which was a model.
- **Symptom:** After a rename that kept 55 of 100 lines, blame gave all 100 to the renamer. Git gives 55 to their author. Equal lines, such
  as closing braces, also went to other commits.
- **Cause:** JGit follows renames from 60% similarity, and Git from 50%. Blame used JGit's histogram diff.
- **Fix:** Blame uses Git's threshold and Git's default diff: the Myers diff that merges already had, with the indent heuristic, the split
  of a region after 256 edits from each end, and the removal of the common end in blocks of 1 KiB. As in Git, that diff now skips the common
  start and end before it discards frequent lines, also in merges.
- **Cost:** Each comparison also hashes the lines before the first change.
- **Not a bug:** Two versions with over 65,000 lines or 8 MiB together still use the histogram diff, and so can differ from Git. No fix was tried:
  the Myers diff lacks Git's heuristics for that size, and reserves 200 bytes for each line, which could refuse blames that work now.
- **Test:** `BrowseServiceTest.followsRenameThatKeepsJustOverHalfOfTheLines`, and `BlameComparisonTest`, whose three cases failed before. In
  one run, all 29,208 lines of 243 files of this repository agreed with Git 2.39. `blamesOneSideOfAMoveInLargeFile` covers the larger files,
  whose answer is valid too.
