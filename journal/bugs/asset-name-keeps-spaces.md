# `gh release upload --clobber` failed for a name with a space

- **Found by:** An independent tester, which was a model.
- **Symptom:** With gh 2.102, replacing the asset `My App.zip` got 422.
- **Cause:** gh looks for the name that GitHub would have stored, `My.App.zip`, as its `pkg/cmd/release/upload/upload.go` shows.
- **Fix:** `AssetNames` stores that name. It keeps a name with characters outside ASCII, because GitHub's rule turns every Japanese ZIP file into `default.zip`.
  My first version replaced the spaces in those too, which helped no gh, and broke `--clobber` in `GhCommandTest`.
- **Cost:** gh 2.23 compares the name as typed, so `--clobber` now fails there for such names, as it would on GitHub. With gh 2.102, one manual run
  of `GhCommandTest` replaced `My App (1).html`.
- **Test:** `AssetNamesTest` and `ClientAnswersTest.replacesSpaceInNameOfAsset`.
