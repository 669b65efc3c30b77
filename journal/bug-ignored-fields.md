# Partly open: fields were neither applied nor refused

- **Found by:** An independent tester, which was a model.
- **Symptom:** `make_latest`, the `date` of a file write's author or committer and an empty merge message had no effect, and `label:a,b`
  found nothing.
- **Cause:** Unknown fields of a request are skipped, and an empty message selected the default.
- **Fix:** The date and the empty message are applied. `label:a,b`, and a `make_latest` that contradicts the order of creation, are refused.
  A reading of the other routes' fields left these ignored: a project's `allow_auto_merge` and default merge messages, and the owner in a pull request's `head` or `head_repo`.
- **Test:** `ClientAnswersTest.refusesMakeLatestThatItCannotApply`, `appliesDateOfFileWriteAndRefusesNulInIdentity` and
  `mergesWithAnEmptyMessageIfAsked`; `SearchQueryTest.namesAnUnknownValue`.
