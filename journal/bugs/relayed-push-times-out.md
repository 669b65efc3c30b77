# A large push between two replicas timed out although it progressed

**Found by** an independent tester, a model.

**Symptom.** With three sites, a push to another replica's branch ended as `outcome unknown`, "made no progress for 20 s", if the
second hop took longer than that.

**Cause.** The primary passes the pack on within one RPC, whose deadline is the progress timeout. The caller saw none of that
transfer.

**Fix.** After such a timeout the caller asks the primary how many bytes the owner has stored. It waits while that number grows,
and then sends the same attempt again, which returns its result.

The first fix followed only the push's own files, so a push that waited for the primary's backlog to the owner still timed out. Another
tester found that. The primary now also reports, by request ID, the progress of its streams to and from the owner. The latter has no test.

**Limit.** The caller sees no progress of records that overtake the backlog, which can have 32 MiB, or of a call without a request ID (read, no test).

**Cost.** One new method between sites. The answer can come up to half of the progress timeout after the transfer has ended.

**Tests.** `TwoReplicaPushTest.relayedPushOutlastsTheProgressTimeoutWhileItsPackAdvances` and
`RelayedBacklogTest.relayedPushOutlastsTheProgressTimeoutWhileTheBacklogBeforeItAdvances`.
The latter replaces a test with a `federation.progressTimeout` of 6 s, which failed twice under load: a healthy stream at its bandwidth
reports no progress for up to 4.5 s. With 12 s and the same 16 s hops, it failed with `outcome unknown` when
`RelayProgress.recordStreamProgress` was disabled, and passed three times in a row with the fix.
