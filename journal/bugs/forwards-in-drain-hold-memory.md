# Forwards that waited for a drain held a node's memory

**Found by** an independent tester, a model.

**Symptom.** While 32 pushes of tags waited behind a backlog with 9 MB of records, other users got status 429.

**Cause.** `CallOrdering.tryOvertake` scans the backlog, which reserves up to 64 MiB. The request kept that estimate while it
waited for the stream.

**Fix.** The estimate ends with the scan. **Cost:** none.

**Test.** `ForwardMemoryTest`, which measured 52 MB for one waiting push without the fix.
