# A revision recorded its target's tip from the middle of a push

- **Found by:** An independent tester, which was a model.
- **Symptom:** One push updated a review's source and its target. If the source came first, a later force push of the target did not
  block the merge, which brought the dropped commit back. If the target came first and gained the head, the review stayed open.
- **Cause:** `PushHandler` updated reviews after each ref. `DirectMerges` took a head in the recorded tip for an empty upload.
- **Fix:** Revisions are added after all refs of the record. A revision in the same record as the target's update is no empty upload.
- **Test:** `ReviewTargetTest.revisionRecordsTheTargetTipOfItsOwnPush` and `onePushOfTargetAndSourceMarksTheReviewAsMerged`, both seen to fail.
- **Regression:** A tester, also a model, showed that a push which reset the source to an unrelated new commit of the target then merged the
  review. Requiring a change of one of its files was not enough, as another tester showed. The push must now bring a commit with
  the previous head's author, date and message: `onePushMergesARebasedReviewButNotOneThatItResets`.
  A review stays open if that push also rewords or squashes the commit.
- **Cost:** None. Commands of format 4 keep their order.
- **Limit:** Refs with different owners are separate records unless the push is atomic, so they behave like two pushes (read).
