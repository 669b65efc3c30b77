# A revoked token merged through merge when ready

**Found by.** An independent tester, a model.

**How it showed.** The primary revoked a token in a cut. The token requested merge when ready at the replica, and the
primary merged after the cut. A merge queue's entry also outlived its token.

**Cause.** `AutoMergeWorker` built an actor without an `Authorization`, so only the user's permission was checked.

**Fix.** The request stores its `Authorization`, and a queue's entry names its request. The worker enqueues and merges
under that authorization, which the committing site checks like any other. A refusal cancels the request and tells its
user. A credential that only expires does not end the request. A request of format 4 has no credential, so only its
user's permission is checked.

**Cost.** One field in format 5. A request also ends if its user loses the role under which they made it, even if they
can still write.

**Test.** `MergeAuthorizationTest.mergeWhenReadyEndsWithRevocationOfItsToken` and
`MergeQueueTest.entryOfRevokedTokenDoesNotMerge`.
