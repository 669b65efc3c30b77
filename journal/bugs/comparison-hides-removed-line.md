# A comparison of revisions hid a line that the author removed

- **Found by:** An independent tester, which was a model.
- **Symptom:** After a rebase, the author added a line next to one of the target's and deleted a permission check. The comparison showed +2
  −0, without the deletion.
- **Cause:** `RebaseFilter` matched whole edits, and adjacent edits fuse. Without a match it replaced the diff between the heads with the
  diff against the new base, which lacks what only the old revision had. Revisions without a base, or with over 30,000 files, always took
  that path.
- **Fix:** Lines are attributed one by one. The diff between the heads is never dropped: if the new revision overrides the target, the diff
  against its base follows as a second entry.
- **Test:** `DiffServiceTest.showsEveryDifferenceBetweenRevisionsThatTheTargetDidNotMake`, a property test, two examples beside it, and
  `RevisionComparisonPageTest`.
- **Cost:** `/revisions/R/files?since=` can list a file twice. The second entry has `against_base: true`, and takes no comments on the page.
