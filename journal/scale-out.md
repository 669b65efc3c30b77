# Failover and scale-out

Current figures and their method are in [docs/performance.md](../docs/performance.md).

## Failover

One resumed node in six took 5,075 ms to answer. Ratis steps down while it holds its monitor, and waits up to
5 s for the appenders; ours took that monitor to build each request. It now builds the request first and checks
leadership afterwards. The logs of two fault tests that had failed on two cores were full of the same timeout.

Ratis also steps down after 300 ms without replies, which on saturated machines deposed leaders again and again.
Reads confirm leadership themselves, so a leader now waits a second. We did not measure that change alone.

## 3, 6 and 12 nodes

We expected 12 nodes to give 3.2 times the throughput of 3, and got 1.9.

| Run, 2-core VMs | 3 nodes | 6 nodes | 12 nodes |
|---|---|---|---|
| 128 clients, two shards a node, default JIT | 286–330 | 207–259 | 352–415 |
| 32 clients and one shard a node, C1 only | 268–303 | 253–303 | 517–553 |

With the default JIT, compilation still took up to a quarter of each node after two minutes. Three more causes
are likely, and we did not separate them: beyond three nodes most requests are proxied; more shards mean smaller
batches; and clients choose nodes at random, so the slowest VM holds most of them. In one sample a node was 77%
idle while three others in its site had no idle time. Next, try a balancer that routes by project.

## Three sites of 30 nodes

| Finding | Change |
|---|---|
| Calls to a slow node timed out during their TLS handshakes and were repeated, which kept it unreachable for 40 s. | One handshake at a time to each peer, which outlives its call. |
| Nodes fell behind the catalog, which 27 of them read from its leader. | They read from all three voters. Project creation still failed. |
| Polls end without the slowest member, so their calls piled up on it: 895 threads. | Concurrent polls share one call to each member. The next run had no failure. |
| Proxied advertisements seemed empty. | The benchmark's client could not read a body that ends with the connection. |

Every node applies every catalog write, so project creation does not scale out. At 67 a second, we stopped at
5,500 projects and loaded 140,000 on a three-node site instead.
