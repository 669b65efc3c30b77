# Fields were neither applied nor refused

- **Found by:** An independent tester, which was a model.
- **Symptom:** `make_latest`, the `date` of a file write's author or committer, an empty merge message, `allow_auto_merge: false` and a
  project's default merge messages had no effect, and `label:a,b` found nothing.
- **Cause:** Unknown fields of a request are skipped, and an empty message selected the default.
- **Fix:** The date and the empty message are applied. The others are refused, `make_latest` only if it contradicts the order of creation.
  Another owner in a pull request's `head` or `head_repo`, or in a comparison, is refused, and matches nothing in a list. It used to select
  this project's branch of that name. The former owner in an old remote's URL is accepted.
- **Test:** `ClientAnswersTest.refusesMakeLatestThatItCannotApply`, `appliesDateOfFileWriteAndRefusesNulInIdentity`,
  `neverTakesBranchOfAnotherOwnerForItsOwn`,
  `mergesWithAnEmptyMessageIfAsked` and `refusesMergeSettingsThatItCannotApply`; `SearchQueryTest.namesAnUnknownValue`.
