# Of two assets with one name, one was hidden

- **Found by:** An independent tester, which was a model.
- **Symptom:** Two sites each uploaded `app.zip` in a cut. Both were listed under that name, and a download by name always got one.
- **Cause:** Names are unique only among the assets that a site knows.
- **Fix:** All but the first have their ID as a prefix. The name is computed when it is read. Storing it when the record applies would not converge,
  because one site can apply the first asset's deletion before the second's upload. A request that edits or deletes an asset first stores
  its namesakes' names; otherwise `--clobber` would delete one asset, and find the other in its place.
- **Test:** `ClientAnswersTest.listsAndServesEachOfTwoAssetsWithOneName`.
