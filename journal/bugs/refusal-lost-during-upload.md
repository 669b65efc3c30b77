# A refusal during an upload was lost

**Found by** an independent tester, a model.

**Symptom.** Git printed `Broken pipe` and `Everything up-to-date` instead of the reason. A REST client with an oversized body saw
a reset.

**Cause.** `Dispatcher` answered with the body unread, and closing such a connection resets it.

**Fix.** `UnreadBodies` completes the response and then discards the rest of the body, for every route. Git prints no body of a failed POST,
so it gets the refusal of a push's head on the side band. `TransferLoad` no longer repeats a request whose refusal was lost.

**Cost.** A refused upload keeps its connection for up to 60 s. Beyond 256 of them at a node, connections close as before.

**Tests.** `RawPushTest.refusalReachesAClientThatFirstSendsItsWholeBody`, `PushTest.printsWhyTheHeadOfAPushIsRefused` with stock Git,
and `OverloadTest`. Git still prints only the status of a 429 or 503 to the POST itself.
