# The latest release was not the release of its tag

- **Found by:** An independent tester, which was a model.
- **Symptom:** After both sites published `v1` in a cut, `releases/latest` and `releases/tags/v1` returned different releases.
- **Cause:** One chose by the time of creation, and the other by ID.
- **Fix:** The latest release is chosen among those that stand for their tags.
- **Test:** `CiToolsTest.latestReleaseIsThatOfItsTagAfterBothSitesPublishInCut`.
