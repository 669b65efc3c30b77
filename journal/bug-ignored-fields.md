# Partly open: fields were neither applied nor refused

- **Found by:** An independent tester, which was a model.
- **Symptom:** `make_latest`, the `date` of a file write's author or committer, an empty merge message, `allow_auto_merge: false` and a
  project's default merge messages had no effect, and `label:a,b` found nothing.
- **Cause:** Unknown fields of a request are skipped, and an empty message selected the default.
- **Fix:** The date and the empty message are applied. The others are refused, `make_latest` only if it contradicts the order of creation.
  The owner in a pull request's `head` or `head_repo` is still ignored, because a client may send a project's former owner.
- **Test:** `ClientAnswersTest.refusesMakeLatestThatItCannotApply`, `appliesDateOfFileWriteAndRefusesNulInIdentity`,
  `mergesWithAnEmptyMessageIfAsked` and `refusesMergeSettingsThatItCannotApply`; `SearchQueryTest.namesAnUnknownValue`.
