# A project could not resume if a rescued review's target tip was purged

- **Found by:** The developers, which were models.
- **Symptom:** `site resume --use-primary-history` got 500.
- **Cause:** `HistoryUploader` required the target tip of each revision that it sends.
- **Fix:** It omits a tip that the replica lacks, because such a revision [cannot merge](pruning-changes-reviews.md).
- **Test:** `RollbackTest.resumeRescuesARevisionWhoseTargetTipWasPurged`, which failed before the fix.
