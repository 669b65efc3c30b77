# A large push between two replicas timed out although it progressed

**Found by** an independent tester, a model.

**Symptom.** With three sites, a push to another replica's branch ended as `outcome unknown`, "made no progress for 20 s", if the
second hop took longer than that.

**Cause.** The primary passes the pack on within one RPC, whose deadline is the progress timeout. The caller saw none of that
transfer.

**Fix.** After such a timeout the caller asks the primary how many bytes the owner has stored. It waits while that number grows,
and then sends the same attempt again, which returns its result.

**Cost.** One new method between sites. The answer can come up to half of the progress timeout after the transfer has ended.

**Tests.** `TwoReplicaPushTest.relayedPushOutlastsTheProgressTimeoutWhileItsPackAdvances`.
