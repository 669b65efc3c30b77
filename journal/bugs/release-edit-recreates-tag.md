# Editing a release recreated its deleted tag

- **Found by:** An independent tester, which was a model.
- **Symptom:** After `gh release edit --notes`, the deleted tag existed again, at the tip of `main`.
- **Cause:** Every edit created a missing tag.
- **Fix:** Only creating or publishing a release does.
- **Test:** `ClientAnswersTest.editsReleaseWithoutRecreatingItsDeletedTag`.
