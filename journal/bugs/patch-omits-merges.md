# A patch series gave other content than the review's head

- **Found by:** The developers, which were models.
- **Symptom:** The `patch` media type lacked what a merge commit changed, and `git am` succeeded with other content.
- **Cause:** Merge commits were omitted, as by `git format-patch`.
- **Fix:** A range with a merge is one patch of the whole change, whose message says so.
- **Test:** `ClientAnswersTest.givesPatchWithTheContentOfAMerge`.
- **Cost:** That patch has only the author of the head, and none of the commits' messages.
