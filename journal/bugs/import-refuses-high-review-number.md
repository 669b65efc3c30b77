# Import refused an export with a review number of 10,000,000 or more

- **Found by:** An independent tester, which was a model.
- **Symptom:** The import failed with `imported review number 100000001 is not below 10000000`. Legate issues such numbers after a restore
  and in a long cut.
- **Cause:** `ReviewNumbers.skipThrough` could skip only ordinary numbers, not the overflow blocks or the spans of later incarnations.
- **Fix:** The project stores the highest imported number of each range, and its cursors and blocks skip that part of the range, also after
  a later restore. New reviews keep their short numbers.
- **Test:** `ImportExportTest.importsReviewNumberOfRestoredSite`;
  `ReviewNumbersTest.skipsImportedNumbersOfOverflowBlocksAndLaterIncarnations` and `convergesIfReplicaUsesOverflowNumbersDuringTheirImport`.
