# One node's full disk refused pushes that the others could take

**Found by** an independent tester, a model.

**Symptom.** In a site of five nodes, a push to a healthy node was refused with "the server's disk is nearly full", 0.4 s after another
node's disk had filled.

**Cause.** Routing ignored free space. A node withdrew only once its writes failed, so one that was merely below `minimumFreeBytes` went on
taking pushes and refusing them.

**Fix.** Such a node reports no serving shards in its pings. It declines proxied requests and proxies its own, while another member of
the shard is ready and reports it.

**Limit.** A push that has begun when the disk fills is still refused.

**Cost.** Reads through that node take one more hop too.

**Test.** `FaultyDiskTest.nodeWithFullDiskTakesRequestsOnlyIfNoOtherHolderHasSpace`, which failed before the fix, and `LowSpaceNodeTest`.
