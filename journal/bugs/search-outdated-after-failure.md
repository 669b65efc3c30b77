# Search used a review's old state after its indexing failed

- **Found by:** The developers, which were models, by reading.
- **Symptom:** A review matched by its earlier state and text until its next change, and the result was called complete.
- **Cause:** The indexer skipped the review and kept its document.
- **Fix:** A marker replaces the document. It matches no query, and marks each result as incomplete for users who can read its project.
- **Test:** `SearchIndexTest.reportsFailedReviewAsUndecidedUntilItIsIndexed`.
