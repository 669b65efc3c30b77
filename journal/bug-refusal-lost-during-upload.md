# A refusal during an upload was lost

**Found by** an independent tester, a model.

**Symptom.** Git printed `Broken pipe` and `Everything up-to-date` instead of the reason. A REST client with an oversized body saw
a reset.

**Cause.** `Dispatcher` answered with the body unread, and closing such a connection resets it.

**Fix.** `UnreadBodies` completes the response and then discards the rest of the body, for every route. `TransferLoad` no longer
repeats a request whose refusal was lost.

**Cost.** A refused upload keeps its connection for up to 60 s. Beyond 256 of them at a node, connections close as before.

**Tests.** `RawPushTest.refusalReachesAClientThatFirstSendsItsWholeBody`, and `OverloadTest`.
