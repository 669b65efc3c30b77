# Search omitted text after a review's first MiB

- **Found by:** An independent tester, which was a model.
- **Symptom:** After 17 comments of 65,000 characters, a word of the next comment was not found, with `incomplete_results: false`.
- **Cause:** A review was one document, whose size is limited to bound the memory of indexing.
- **Fix:** Each later comment has a document of its own, keyed by a hash of its header, so only new and edited ones are indexed. A word of
  a query first collects the reviews in which such a comment has it.
- **Cost:** One more lookup for each word. Indexing a review of over a MiB flushes a segment, and a rebuild reads all of its comments.
  Each node rebuilds its index after the upgrade.
- **Test:** `ReviewSearchTest.findsTextAfterTheFirstMebibyte`, which failed before, and `followsEditsAndDeletionsAfterTheFirstMebibyte`.
