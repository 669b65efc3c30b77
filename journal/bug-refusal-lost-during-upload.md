# A refusal during an upload is lost

**Open.** Found by an independent tester, a model.

**Symptom.** Git prints `Broken pipe` and `Everything up-to-date` instead of the reason. A REST client with an oversized body sees
a reset.

**Cause.** `Dispatcher` answers an error with the body unread, and the connection closes. `TransferLoad` still repeats such a
request, which must go with the fix.

**Test.** `RawPushTest.refusalReachesAClientThatFirstSendsItsWholeBody` is expected to fail.
