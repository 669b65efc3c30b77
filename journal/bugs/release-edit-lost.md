# A release's latest edit was lost if it equalled a stale value

- **Found by:** A tester, which was a model, by reading.
- **Symptom:** An edit of a release or an asset that set a field to the value of its site's copy lost to an earlier edit from another site.
  A refused release could leave its new tag, and a published draft's `published_at` was its creation time.
- **Cause:** Only fields that differed from the local copy got a stamp. The tag and the release are two writes.
- **Fix:** Each field that a request names gets a stamp, except an unchanged `draft: false`, whose stamp is the time of publication. If the release is refused
  after its tag was created, the answer is 504 and names the tag.
- **Left open then:** So that edit loses to an earlier `draft: true` from another site. A fix needs a separate field for the time of publication, and was
  not tried.
- **Test:** `ClientAnswersTest.keepsLatestEditToDraftThatEqualsAStaleValue` and
  `ClientAnswersTest.keepsLatestEditOfReleaseThatEqualsAStaleValue`. The refusal after the tag needs a race, and has no test.
- **Fixed:** The time of publication is a field of its own, so every `draft` in a request is an edit
  (`keepsLatestPublicationThatEqualsAStaleValue`). The stamps are hybrid logical times: an edit always beats those that its site had seen.
