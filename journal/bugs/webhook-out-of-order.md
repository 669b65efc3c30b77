# One branch's webhooks arrived out of order

- **Found by:** An independent tester, which was a model, in an audit of weakened tests.
- **Symptom:** A receiver failed six requests and then recovered. It got the second and third push of a branch at once, and the first five
  minutes later.
- **Cause:** After six rejections any later event was tried, and its acceptance was taken as proof that the first payload was at fault.
  Overtaken events were retried only by the sweep. The history checker's receiver had been shaped to recover only at an attempt of the first
  event.
- **Fix:** Each delivery has a subject: its ref, its review or the commit of its status. Only the oldest event of another subject is tried,
  and events wait for an overtaken one of their subject. The overtaken event is retried at once, and then by a timer. The checker's receiver
  recovers at its seventh request, whichever event that has.
- **Test:** `WebhookTest.keepsOrderOfBranchIfTheReceiverRecoversAtItsSeventhRequest`;
  `DeliveryQueueTest.keepsOrderOfEachSubjectWheneverTheReceiverRecovers` and `holdsOnlyTheSubjectOfARejectedPayload`.
- **Cost:** A payload that the receiver always answers with 5xx delays its ref or review for up to three days, and the whole hook once 1,000
  events wait for it.
