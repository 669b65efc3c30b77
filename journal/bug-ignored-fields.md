# Partly open: fields are neither applied nor refused

- **Found by:** An independent tester, which was a model.
- **Symptom:** `make_latest` had no effect. Seen once each: `author.date` of a file write and an empty merge message are ignored, and
  `label:a,b` finds nothing.
- **Cause:** Unknown fields of a request are skipped.
- **Fix:** A `make_latest` that contradicts the order of creation is refused. The other cases are open and have no test, and the routes
  have not been reviewed for more.
- **Test:** `ClientAnswersTest.refusesMakeLatestThatItCannotApply`.
