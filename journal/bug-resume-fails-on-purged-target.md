# Open: a project cannot resume if a rescued review's target tip was purged

- **Found by:** The developers, which were models.
- **Symptom:** `site resume --use-primary-history` gets 500.
- **Cause (read):** `HistoryUploader` requires the target tip of each revision that it sends.
- **Fix:** None was tried. It could omit a tip that the replica lacks, because such a revision [cannot merge](bug-pruning-changes-reviews.md).
- **Test:** `RollbackTest.resumeRescuesARevisionWhoseTargetTipWasPurged`, expected to fail.
