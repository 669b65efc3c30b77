# A draft that was published again during a cut sent two `created` events

- **Found by:** An independent tester, which was a model.
- **Symptom:** A vote with comments reaches the review's owner, but gets 504. The user publishes it again during the cut, which queues it.
  For one inline comment, the owner's hook then gets `created`, `created`, `edited` and `deleted`. One comment remains.
- **Cause:** Each site creates the comment under its own ID. `ReceivedVotes` deletes one copy when the link returns, and hooks report each step.
- **Fixed:** [Votes are no longer forwarded](../vote-registers.md). The voter's site publishes the draft and empties it in one record, so
  no second site creates the comment. Omitting the later copy's events would have been wrong at the voter's site, where that copy remained.
- **Test:** `RepublishedDraftTest.publicationDuringTheCutSendsNoSecondEvent`, `DraftPublicationTest`.
