# The email form saved a home site that the user had not changed

- **Found by:** An independent tester, which was a model.
- **Symptom:** A user without a home site changed only the checkbox. The form reported a conflict with a concurrent change of the
  home site, and then overwrote it.
- **Cause:** The page selected the primary for an unset or retired home site, but sent the stored value as the original.
- **Fix:** Both use the effective home site (`EmailPages.getHomeSite`).
- **Cost:** None.
- **Test:** `OpenPageTest.emailSettingsDoNotSaveTheDefaultHomeSite`.
