# `/pulls?head=OWNER:PROJECT:BRANCH` found nothing

- **Found by:** An independent tester, which was a model.
- **Symptom:** The list was empty, although comparisons and `POST /pulls` accept that form.
- **Cause:** The filter took `PROJECT:BRANCH` as the branch's name.
- **Fix:** All three use one parser.
- **Test:** `ClientAnswersTest.headFilterAcceptsTheProjectsName`.
- **Cost:** None.
