# A tunnel through a third site

## The problem

Records travel in a star around the primary. A replica that had lost only its link to the primary therefore counted as cut off, although it
still exchanged heartbeats with the other replicas. It refused forwards, and every protected merge in its projects was refused at all sites.
With nine sites there are eight such links.

## Options

| Option | Verdict |
|---|---|
| Route records through the third site's copy | Rejected without a trial. That site may not store the project, and promotion, trimming and rescue all rely on the star. |
| Let the third site forward requests, as a node does for its neighbor (`Relay`) | Rejected. It would read the content of projects that it does not subscribe to, and the primary would have to trust it to name the sender. Streams, such as a relayed clone, would need a second mechanism. |
| A TCP proxy on a new port of each node | Rejected. Operators would have to open the port, and it would need its own authentication. |
| The bytes of each TLS connection, in a gRPC stream to the third site | Chosen. It needs no port, address or certificate, and the transport above it is unchanged. |

## The design

`Tunnel` gives a `PeerLink` a second set of `PeerNode` objects, whose addresses are loopback ports. Heartbeats, suspension, striping and flow control
therefore work on the second path as they do on the first, and the link only selects a set. We first planned to switch the address inside `RpcChannel`.
Then one connection could not probe the direct path while another carries requests, and hysteresis needs both at once.

The loopback port costs a copy. Netty's in-process channels would avoid it, but need their own event loops, and a tunnel is a degraded mode.

All connections to one node share two connections to the carrier, one for bulk data and one for the rest. With one, a backlog would delay
heartbeats until the tunnel counted as down. With one for each, a tunnel would begin with about 70 handshakes across the link.

The limit on the backlog is a rate at the sender's loopback port, and not a smaller window. The window was being redesigned at the same time, a
window gives another rate at each round-trip time, and to the transport a rate looks like a slow link, which the history checker already covers. At the
carrier the same limit would have filled gRPC's buffers of 16 MiB for each stream.

A tunnel opens when a heartbeat is late, but takes requests only once the link has timed out. Otherwise a pause of two seconds would double the
round trip for 15 s. At the end of a full cut, a tunnel can also be the first path to answer. It would then hold the whole backlog to its rate, so a
link that follows within a timeout takes over at once. We found both cases by reading, and not in a run.

## Checks

The history checker's fault `BREAK_ONE_LINK` requires that no request fails as disconnected after the first ten seconds. Two short runs with three sites found no violation:

| Nodes in a site | Operations | Faults |
|---|---|---|
| 1 | 10,694 | 2 broken links, and 8 full, one-way or flapping cuts |
| 3 | 2,761 | 2 broken links, with a tunnel from each of the six nodes concerned |

No run of ours combined a tunnel with the faults of nodes, and in such a run the checker does not require that the tunnel works. `TunnelTest` kills the carrier.
[Performance](../docs/performance.md#nine-sites) has the timings.

## Limits

- The carrier's connection to the peer uses the host's congestion control, not BBR.
- The rate is for each node and peer. A carrier has no limit on the sum.
- Links between replicas get no tunnel, so a promotion still needs the survivors' own links.
