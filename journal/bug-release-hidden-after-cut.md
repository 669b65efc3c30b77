# Open: a release that was published in a cut is hidden afterwards

- **Found by:** An independent tester, which was a model.
- **Symptom:** If both sites create a release or a draft for one tag in a cut, `/releases/tags/TAG` shows only one, or answers 404 to
  readers.
- **Cause:** `Releases.findByTag` takes the lowest ID.
- **Fix:** Not attempted yet.
- **Test:** `ClientAnswersTest.findsReleaseOfReplicaBesideDraftOfPrimary`, marked as expected to fail.
