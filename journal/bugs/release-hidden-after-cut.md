# A release that was published in a cut was hidden afterwards

- **Found by:** An independent tester, which was a model.
- **Symptom:** If both sites created a release or a draft for one tag in a cut, `/releases/tags/TAG` showed only one site's assets, or
  answered 404 to readers.
- **Cause:** `Releases.findByTag` took the lowest ID, even that of a draft.
- **Fix:** A published release takes precedence over a draft, which can then no longer be published. A lookup by tag, and the latest
  release, have the assets of all published releases of the tag. The tag's page shows each one's notes, and the API shows the others' notes
  in the list.
- **Test:** `ClientAnswersTest.findsReleaseOfReplicaBesideDraftOfPrimary` and `findsAssetsOfBothSitesByTagAndPublishesNoSecondRelease`.
