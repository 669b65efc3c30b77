# Open: import refuses an export with a review number of 10,000,000 or more

- **Found by:** An independent tester, which was a model.
- **Symptom:** The import fails with `imported review number 100000001 is not below 10000000`. Legate issues such numbers after a
  restore and in a long cut.
- **Cause:** `ReviewNumbers.skipThrough` can skip only ordinary numbers, not the overflow blocks or the ranges of later incarnations.
- **Fix:** Not attempted yet. Ignoring such numbers would let the new installation issue them again.
- **Test:** `ImportExportTest.importsReviewNumberOfRestoredSite`, marked as expected to fail.
