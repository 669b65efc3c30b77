# Line counts were too low without saying so

- **Found by:** The developers, which were models.
- **Symptom:** `additions` and `deletions` omitted files beyond the limits of a diff, and a commit listed only 300 files.
- **Cause:** The responses had no mark.
- **Fix:** Such a REST response has `"truncated": true`. GraphQL has no field for it.
- **Test:** `ClientAnswersTest.marksLineCountsThatOmitALargeFile`.
