# Repeating a publication deleted later drafts

**Found by.** An independent tester, a model.

**How it showed.** A user published a draft under an `Idempotency-Key`, saved another comment, and repeated the request.
The comment was then neither published nor a draft.

**Cause.** The repeat built its batch from the current draft, got the first result, and removed the batch as if it had
been published.

**Fix.** A part of a draft is removed only if the result has a comment with its draft key.

**Cost.** None.

**Test.** `QueuedVoteTest.repeatedPublicationKeepsLaterDrafts`.
