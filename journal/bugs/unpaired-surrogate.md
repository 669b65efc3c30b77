# One REST call created a ref that could not be deleted

**Found by** an independent tester, a model.

**Symptom.** A JSON name with half of a surrogate pair created `refs/tags/v1-?`. Every pull and export then failed, and the
deletion was refused as an invalid name.

**Cause.** The name was checked as a Java string, and encoding it as UTF-8 then replaced the surrogate.

**Fix.** A JSON body with an unpaired surrogate in any string or field name gets status 422, which covers every text that becomes
a key. Paths, forms and Git requests are decoded from UTF-8, and cannot contain one. A deletion no longer checks the format of its
name, so `DELETE …/git/refs/tags/v1-%3F` removes such a ref.

**Cost.** Each JSON body is tokenized twice. A client that cuts text within an emoji is refused, where its text used to end in
`?`.

**Tests.** `RequestBodyTest.refusesTextThatUtf8CannotEncode` and `RawPushTest.evaluatesTheDeletionOfAnInvalidName`.
