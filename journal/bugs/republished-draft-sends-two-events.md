# Open: a draft that is published again during a cut sends two `created` events

- **Found by:** An independent tester, which was a model.
- **Symptom:** A vote with comments reaches the review's owner, but gets 504. The user publishes it again during the cut, which queues it.
  For one inline comment, the owner's hook then gets `created`, `created`, `edited` and `deleted`. One comment remains.
- **Cause:** Each site creates the comment under its own ID. `ReceivedVotes` deletes one copy when the link returns, and hooks report each step.
- **Open:** No fix was tried. Omitting the later copy's events would be wrong at the voter's site, where that copy is the one that remains.
  One ID for both would need the voter's site to allocate it before it forwards the vote, and receivers to accept a comment from two origins.
- **Test:** `RepublishedDraftTest.publicationDuringTheCutSendsNoSecondEvent` is expected to fail. A publication after the cut sends no second event.
