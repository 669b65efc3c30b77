# A proxied write failed with the node that served it

**Found by:** an independent tester, a model.

**Symptom:** In a site of more than three nodes, a write through a healthy node got 504 when the serving node failed, and
only after 25 to 30 s if that node froze.

**Cause:** Only the keepalive of the RPC connection ended the wait. The proxy streamed the body without keeping it, and nothing
would have deduplicated a second attempt.

**Fix:** The proxy keeps the body, and sends it to another holder once the first has been unhealthy for half a second. The existing
mechanisms deduplicate the attempts. A REST write gets a repeatable ID, as with an `Idempotency-Key`. A push over SSH or from a library gets
the rows of Git's own copies, under its request ID. Only the second attempt stores a refusal or an unchanged success, because
a response to the first proves that there is no other. A failure of the second attempt that is not stored is reported as unknown.

**Limits:** The outcome is still unknown if the second node fails too, if the body exceeds 256 MiB, or if the client has a part
of the response or of an SSH advertisement.

**Cost:** A proxied body above 64 KiB is written to the proxy's disk. A proxied write leaves the rows of a keyed one.
A proxied clone fails if its node pauses for five seconds after the response has begun.

**Test:** `ProxiedWriteTest`. The history checker now checks availability in sites of any size. With `--nodes 5 --minutes 4` it found
no violation in 23,188 operations and 39 faults. No test forces a first attempt to commit before its node fails.
`ReplayableInputTest` is expected to fail for a body above 256 MiB. The other limits have no test.
