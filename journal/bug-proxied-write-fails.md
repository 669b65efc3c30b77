# A proxied write fails with the node that serves it (partly open)

**Found by:** an independent tester, a model.

**Symptom:** In a site of more than three nodes, a write through a healthy node got 504 when the serving node failed, and
only after 25 to 30 s if that node froze.

**Cause:** Only the keepalive of the RPC connection ended the wait. The proxy streams the body without keeping it, so it
cannot repeat the write.

**Fix:** A proxied HTTP request or SSH session ends once its node has answered no ping for five seconds. Still open: the
outcome is unknown, and the client must repeat the write. A repeat by the proxy needs a spooled body and an answer that holds
for both attempts, which was not attempted for lack of time. The history checker therefore still checks availability only in
sites of three nodes.

**Cost:** A proxied clone fails if its node pauses for five seconds after the response has begun.

**Test:** `ProxiedWriteTest`, in which `succeedsAtAnotherHolder` is expected to fail.
