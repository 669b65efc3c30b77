# A vote that equaled an earlier one was not listed

**Found by.** An independent tester, a model.

**How it showed.** In three cuts a reviewer queued an approval, a request for changes and an equal approval. The third
vote counted, but `GET /pulls/N/reviews` ended with the request for changes.

**Cause.** The draft kept its ID, so the third summary was taken for a copy of the first.

**Fix.** A summary is reused only while it belongs to the user's current vote.

**Cost.** None.

**Test.** `PublishedDraftsTest.listsVoteThatEqualsReplacedVote`.
