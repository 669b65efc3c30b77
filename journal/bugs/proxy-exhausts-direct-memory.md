# A proxying node ran out of direct memory

**Found by** CI, once: in `NodeLifecycleTest`, another user's clone ended after its first 32 KiB. The run left no log.

**Wrong guesses.** That the clone was evicted as stalled, and that the heap ran out. About 25 repeats of the test alone passed, and full collections left 68 of 160 MiB.
Sampling the nodes' metrics then showed 104 MiB of direct memory on the proxy of an *earlier* test, which was never released. With the same proxy for both tests, and new connections
between them, the second repeat failed with the same bytes missing, and an `OutOfMemoryError`.

**Causes.**

- A proxied request reserved its stream's window only after the first part of the response. While it waited for that, the other node filled the window. So waiting requests held memory without a limit.
- Netty gives each event loop an arena, and its thread caches keep that arena's chunks. The peaks of different connections therefore added up.
- Read: a request that is relayed to the primary reserved 512 KiB, but its stream's window was 16 MiB.

**Fix.** The window is reserved before the request is sent, there is one arena, and relayed streams have the 2 MiB that they reserve. After 120 concurrent downloads the proxy holds 17 MiB, and five repeats of the reproduction passed.
The changes were not measured alone. **Cost:** a small proxied request also reserves its window, and a relayed download is limited to 2 MiB for each round trip, where Linux's default send buffer allowed a little more.

**Test.** `NodeLifecycleTest.proxyingNodeSurvives…` bounds the direct memory. The relayed window has no test.
