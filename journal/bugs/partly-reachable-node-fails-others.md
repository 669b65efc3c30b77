# A partly reachable node made requests at the other nodes fail

**Found by:** an independent tester, a model, on a site of five nodes.

**Symptom:** With the metadata leader's RPC port blocked, both non-voters failed `/readyz` after the next catalog write, and 136 of
224 fetches at the other nodes failed. With one node unable to open connections, its peers passed on its 503 for 12 of 274 fetches.

**Cause:** A node was healthy if it answered pings on its Raft port and had not withdrawn. Nothing tested the RPC port, over which
non-voters read the catalog's log. A node that opens no connection has no reports to compare itself with, so it never withdraws.

**Fix:** `RpcPortProbe` calls each connected peer's RPC port. After two failures the peer is not healthy, and is no source for the log
or a snapshot. A node withdraws when most nodes report this. A peer that reports no link is not healthy either. The probe names
a method that no server registers: the transport answers it, so busy handler threads and earlier releases pass. The same two
faults then failed none of 552 fetches and 844 pushes, counted from 14 s after their start.

**Cost:** Up to eight empty calls a second from each node, and one more field in ping replies. Requests may still wait or fail in the
five seconds or so before a blocked RPC port is detected.

**Test:** `PartlyReachableNodeTest`.
