# A REST write applied twice behind HAProxy

**Found by** an independent tester, a model.

**Symptom.** While a node was paused or killed, curl reported one 201 for a comment that then existed twice.

**Cause.** HAProxy closes a reused client connection without a 502 when the node fails, and libcurl then sends the request again.

**Fix.** The example configuration closes the connection of every client but Git after each response.

**Cost.** A TLS handshake for each such request over HTTP/1.1. Operators must copy the two lines. HTTP/2 is untested.

**Tests.** `HaproxyTest.givesCurlNoReasonToRepeatARestWrite`.
