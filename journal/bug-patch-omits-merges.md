# Open: a patch series gives other content than the review's head

- **Found by:** The developers, which were models.
- **Symptom:** The `patch` media type lacks what a merge commit added.
- **Cause:** Merge commits are omitted, as by `git format-patch`.
- **Fix:** Not attempted yet.
- **Test:** `ClientAnswersTest.givesPatchWithTheContentOfAMergeOrRefuses`, marked as expected to fail.
