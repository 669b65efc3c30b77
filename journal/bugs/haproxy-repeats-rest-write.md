# A REST write applied twice behind HAProxy

**Found by** an independent tester, a model.

**Symptom.** While a node was paused or killed, curl reported one 201 for a comment that then existed twice.

**Cause.** HAProxy closes a reused client connection without a 502 when the node fails, and libcurl then sends the request again.

**Fix.** The example configuration closes the connection of every client but Git after each response. A later tester, also
a model, found that this has no effect in HTTP/2, which HAProxy 3.0 offers by default: 8 and 9 of 2,160 comments were stored twice. The
example now offers only HTTP/1.1, with which that tester saw none.

**Cost.** A TLS handshake for each such request, and no HTTP/2. Operators must copy the three lines.

**Tests.** `HaproxyTest.givesCurlNoReasonToRepeatARestWrite`, in which HTTP/2 is the default.
