# Slow and partly connected nodes

A node with a slow disk or network kept its leaderships and its share of requests, and two nodes that could not reach each other
refused requests although a majority worked.

## Decisions

- A node compares itself with its peers, because a fixed limit would remove every node of a slow site.
- The disk is timed with a probe. A leader's own flushes are not comparable with a follower's, and Ratis reports no end of a flush.
- A cut link is relayed. Moving all leaderships to the third node would put all pushes on it; that was not built.
- A restarted node gets its busy shards one at a time. That showed no gain beyond the noise: the first shard still meets cold
  code. A synthetic warm-up was not built.

## Measurements

The method is in [performance](../docs/performance.md#failover). Push p99 in ms, for five runs of each version. The first had no TLS,
and in the first three HAProxy shared the clients' machine. The machines' speed varied by a factor of two.

| Fault | Before | After |
|---|---|---|
| None | 99, 134, 114, 152, 296 | 82, 212, overloaded, 204, 269 |
| Slow disk | 227, 241, 253, 308, 368 | 95, 229, overloaded, 227, 267 |
| Packet loss | 563, 1310, 1224, 1312, 1319 | 103, 239, 362, 286, 336 |
| Cut from one peer | 2039, 7285, 6131, 2028, 7208, with failures | 111, 183, 160, 268, 249 |

Whether the new HAProxy relays slow a healthy site is not resolved by these runs.

## What still fails

With one node excluded and a second restarted, the site served again after 9 s without TLS. With TLS it did not recover within the
17 to 45 s that four runs observed. HAProxy's check of `/healthz` timed out in the handshake on live nodes, so it closed all their
connections, which presumably caused the next wave of handshakes. One run entered the same cycle without any fault, while HAProxy's
machine was saturated. A larger `fall` for that check is the likely remedy, at the price of a longer wait at a frozen node. The example now has `fall 16`,
which was not measured.
