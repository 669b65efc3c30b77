# Open: `gh release upload --clobber` fails for a name with a space

- **Found by:** An independent tester, which was a model.
- **Symptom:** With gh 2.102, replacing the asset `My App.zip` got 422.
- **Cause:** Probably gh looks for the name that GitHub would have stored, `My.App.zip`. That was not confirmed.
- **Open:** No fix was tried, because GitHub's rule for names could not be compared. Delete the asset first.
- **Test:** `ClientAnswersTest.replacesSpaceInNameOfAsset` is expected to fail.
