# Slow and partly connected nodes

A node with a slow disk or network kept its leaderships and its share of requests, and two nodes that could not reach each other
refused requests although a majority worked.

## Decisions

- A node compares itself with its peers, because a fixed limit would remove every node of a slow site.
- The disk is timed with a probe. A leader's own flushes are not comparable with a follower's, and Ratis reports no end of a flush.
- A cut link is relayed. Moving all leaderships to the third node would put all pushes on it; that was not built.
- A restarted node gets its busy shards one at a time. That showed no gain beyond the noise: the first shard still meets cold
  code. A synthetic warm-up was not built. [What did help](#warm-start) was in the load balancer.

## First measurements

[A later run](earlier-figures.md#faults-of-one-node) has two sites. These are of one site and an earlier load generator. Push p99 in ms, for five runs of each version. The first had no TLS,
and in the first three HAProxy shared the clients' machine. The machines' speed varied by a factor of two.

| Fault | Before | After |
|---|---|---|
| None | 99, 134, 114, 152, 296 | 82, 212, overloaded, 204, 269 |
| Slow disk | 227, 241, 253, 308, 368 | 95, 229, overloaded, 227, 267 |
| Packet loss | 563, 1310, 1224, 1312, 1319 | 103, 239, 362, 286, 336 |
| Cut from one peer | 2039, 7285, 6131, 2028, 7208, with failures | 111, 183, 160, 268, 249 |

Whether the new HAProxy relays slow a healthy site is not resolved by these runs.

## An overload that sustained itself

With one node excluded and a second restarted, the site did not recover through HAProxy with TLS. We first blamed the cold node, and
raised the check's `fall` from 2 to 16. That was wrong. Once the load generator opened a connection for each command, as Git does,
that file failed without any fault. The nodes were then half idle, and HAProxy's four cores were busy with handshakes to them.

The rows are cumulative, with one run each, at about 500 operations a second.

| Change | Result |
|---|---|
| `fall 16` | About 80% failed for as long as we watched. The checks timed out in their own handshakes. |
| A plain health port, and pooled connections for repeatable requests | No false check any more. After a restart of the site, about 90% still failed for three minutes. `timeout connect` includes the handshake, so HAProxy presumably abandoned each after 1 s and retried it. |
| `timeout connect 1m`, `maxconn` for each node, and a queue of 2 s | A second restart recovered. The next one, on a later build, did not: HAProxy stayed saturated, with 4,000 clients waiting and two requests in a node. |
| `tune.pool-low-fd-ratio 90`, a lower `maxconn`, and at most 16 requests to unready nodes | Recovered from all four second restarts, from a restart of the whole site (after 34 s), and from a pause of HAProxy for 8 s (14 s after it). |

By default HAProxy stops pooling at a fifth of its file limit, which was 20,000 here. A backlog of 4,000 clients thus brought back one handshake for each
request. We suspected the node's admission first; a thread dump showed that nothing waited there. Writes that cannot be repeated still get a
connection for each client.

After one second restart, the busiest user, who makes a sixth of all requests, stayed slow for 25 s. Admission paces a user with a backlog, which is the likely cause.

## Warm start

`slowstart` had no effect on Git requests, because `use-server` ignores weights. In a site of three nodes, fetches now go by `leastconn`, which gives a cold
node another request only while it has no more in progress than the others. p99 in ms from 5 to 32 s after a restart, alternating on the same machines:

| Fetches go to | Fetch | Push of the light client |
|---|---|---|
| A random holder | 495, 525, 2,066 | 280, 154, 765 |
| **The least busy node** | 107, 104, 103 | 118, 127, 116 |

A larger site still uses the first rule, because a fetch must reach a holder to save its hop. Its cold nodes have only the rising `maxconn`.

After one second restart, the cold node won the busiest shard, and the pushes to the busiest project took 5 to 8 s for 45 s. A restarted member's first election
timer is now longer than that of a running one. That change was not measured alone.

## Smaller findings

- Cut from one peer, a few fetches took 1.05 to 1.12 s. A node that was copying a pack proxied them, and the holder with the fewest requests was the one that it could
  not reach. It now prefers healthy holders, and the slowest fetch took 0.43 to 0.56 s in four runs.
- A lossy node withdrew after 0.76 s, and HAProxy noticed 0.47 s later. It now checks readiness every 100 ms. A request that is already on that node can still
  wait for several retransmissions, so one of three runs missed the limit of 1 s by 67 ms.
- On saturated machines the disk probe waits for a processor, so nodes withdrew in turn. A node now raises its limit after a withdrawal that ended its
  slowness at once. A longer hold time was rejected, because it would leave a saturated site with two nodes. Only a unit test covers this.
- Any pause of about 1.3 s now ends a node's connections, including long clones and SSH sessions. That is the price of leaving a frozen node within 2 s.
