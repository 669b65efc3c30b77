# Search omitted text after a review's first MiB, and called the result complete

- **Found by:** An independent tester, which was a model.
- **Symptom:** After 17 comments of 65,000 characters, a word of the next comment was not found, with `incomplete_results: false`.
- **Cause:** A review is one document, whose size is limited to bound the memory of indexing.
- **Fix:** The document records that text was omitted. A result is marked incomplete if that text could change it, in a review that the user
  can read. The text is still not searched.
- **Test:** `ReviewSearchTest.marksResultThatTextBeyondTheLimitCouldChange`, and `findsTextAfterTheFirstMebibyte`, which is expected to fail.
- **Open:** Two fixes were considered, and neither was built. Streaming all text into the document leaves its postings in the heap, and
  reads every comment again after each new one. Further documents for each MiB need a join for each term, and a record of which part changed.
- **Cost:** A query with words takes a second lookup. Each node rebuilds its index after the upgrade.
