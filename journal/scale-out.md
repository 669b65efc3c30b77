# Failover and scale-out

Later figures and their method are among [those of format 4](earlier-figures.md#capacity-and-scale-out).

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

We suspected proxying, smaller batches and the slowest VM. To separate them, the benchmark now reports the CPU
time of a push, the commands in a log entry and each machine's utilization. The table has warm rounds of one
start of each build, on the same VMs: a single site of 2-core nodes, 32 clients a node, uniform pushes.

| Build and routing | 3 nodes: pushes/s | CPU, ms | 12 nodes: pushes/s | CPU, ms | Commands an entry |
|---|---|---|---|---|---|
| Loopback proxy, random node | 331–377 | 9.2–10.9 | 805–907 | 15.4–17.3 | 1.2–1.3 |
| Loopback proxy, fewest connections | 395–465 | 7.8–9.5 | 853–957 | 15.2–16.5 | 1.3–1.4 |
| In-process proxy, random node | 257–420 | 8.7–13.7 | 1,133–1,252 | 11.6–12.8 | 1.2–1.5 |
| In-process proxy, by project | 574–598 | 6.1–6.6 | 1,988–2,238 | 6.8–7.7 | 2.0–2.3 |

- **Proxying was the cause.** A request took two round trips, a new gRPC call and a second HTTP exchange on a
  loopback socket. It is now one message on a pooled stream, which the holder hands to Jetty on the same thread.
  The 401 was already answered by the entry node.
- **Avoiding the hop gained more than making it cheap.** A push that reaches its leader also saves the forwarded
  proposal, and one proposer batches better than three, so three nodes gain too. We chose a response header
  over a redirect, which Git reports with a warning and which needs a public address for each node.
- **Batches did not shrink** with more nodes, because clients grow with the shards. That guess was wrong.
- **Uneven VMs mattered little** once the outliers were discarded: choosing the node with the fewest connections
  gave 12 nodes about 5%.
- **Warm-up** was a fourth cause. After five minutes, compilation was a third of each node's profile. From the
  third row on, compiler threads ran at a higher priority; the first two rows had that only at their end.

Zipf traffic gave 12 nodes 1,521–1,832 pushes a second on that build, and 736–772 on the final one with two sites.
One user sent all pushes of the most popular project, and nodes had begun to queue such a flood. With 20 users for
each popular project it gave 1,075–1,193. That project has 13% of the pushes, and they all go to one leader.
We did not try balancing by traffic.

## Growth

The planner counted replicas. Added nodes were filled with new, empty shards, after which the counts were even
and existing projects had no reason to move. Shards now have a weight: their project count relative to the
largest, rounded to a power of two. Each shard is balanced against those at least as heavy. With one sum of
weights, the empty shards would make a node look too full for a large one.

With nine nodes added under load, the six original shards spread over all twelve. Splitting shards was not built.

The membership test then stalled once, and not in 140 local repeats. On 21 VMs it stalled in about 6% of the
runs: Ratis refuses to exchange one of two members. Such a group now grows before it shrinks.

## Three sites of 30 nodes

| Finding | Change |
|---|---|
| Calls to a slow node timed out during their TLS handshakes and were repeated, which kept it unreachable for 40 s. | One handshake at a time to each peer, which outlives its call. |
| Nodes fell behind the catalog, which 27 of them read from its leader. | They read from all three voters. Project creation still failed. |
| Polls end without the slowest member, so their calls piled up on it: 895 threads. | Concurrent polls share one call to each member. The next run had no failure. |
| Proxied advertisements seemed empty. | The benchmark's client could not read a body that ends with the connection. |

At 67 new projects a second, that run stopped at 5,500. We blamed the catalog, which every node applies. That
was mostly wrong: applying it was 5% of a node's profile.

| Change | Measured on | New projects a second |
|---|---|---|
| Assign shards to the next IDs in bulk | 15 nodes, one run each | 203 to 239 |
| At most 25 catalog reads a second on a node that does not vote | The same | 239 to 241; p99 3.5 to 2.6 s |
| One catalog synchronization for a new project, not three | Not measured alone | |
| Poll the last known members for the leader, and send fewer heartbeats | Three sites of 30 | About 105 to 188–298 |

The limit on reads is within the noise at 15 nodes, and our comparison at 30 did not finish. It stays because it
bounds the calls that a voter serves. The last row also changed from C1 to the default JIT.

The cause showed as 11,000 TCP segments a second on a node that does not vote, which kept answering
status requests. A poll for the metadata leader asked every node in the settings, in case all voters had been
replaced, so each synchronization cost 30 calls. With both changes, the primary's CPU time at 200 pushes a
second fell from 102–110 to 53–55 ms a push, background work included.

## Throughput of an earlier build

These runs precede the AOT cache and format version 3. `scripts/benchmark scale-out` loaded a replica, 190 ms from a
primary of the same size, on AMD EPYC VMs with a tunnelled network. Nodes served plain HTTP, `git.maxRequestsPerUser` was
1024, and JIT compiler threads had a raised priority. No run lost a push.

These 2-core VMs differed in speed by a factor of two, so we timed 30 for each site and kept the middle 21. Each of three
runs drew its nodes from those at random, and used 32 clients a node and `--projects 1000 --warm-up 180s --rounds 2
--duration 15s`. The table has the mean and the range of the rounds, in pushes a second. No request failed, and
the primary caught up within a second.

| Nodes a site | Uniform, HAProxy [routing by project](../docs/replication.md#routing) | Uniform, random node | Zipf, by project (two runs) |
|---|---|---|---|
| 3 | 507 (427–621) | 348 (286–410) | 467 (380–516) |
| 6 | 895 (772–969) | 620 (541–710) | 807 (642–1,056) |
| 12 | 1,710 (1,570–1,789) | 1,047 (947–1,119) | 1,258 (1,075–1,464) |
| 12 against 3 | 3.4 times (4.0, 3.2 and 3.0 by run) | 3.0 times | 2.7 times |

Skewed traffic scales less, because one node leads the most popular project.

In one run with the C1 compiler only, a single site grew from 3 to 12 nodes under full load. Its existing projects went
from 422–467 to 1,350–1,501 pushes a second within a minute, and no push failed during the moves.

## 140,000 projects on that build

`--rate 200 --idle-projects 139000` measures at 200 pushes and 1,000 fetches a second, adds projects of one commit, and
measures again. Each column is one installation, with a figure for each round.

| | Two sites of three 8-core nodes, both loaded | Three sites of 30 2-core nodes, one loaded |
|---|---|---|
| Push p50 with 1,000 projects | 25–29 ms | 34–51 ms |
| Push p50 with 140,000 | 24–35 ms | 27–30 ms |
| Push p99 with 1,000 | 112, 114, 110, 120 ms | 475, 220, 267 ms |
| Push p99 with 140,000 | 157, 1,068\*, 105\*, 103\*, 155, 105, 210\* ms | 517, 294, 138 ms |
| New projects a second | 805–1,024 | 188–298 |
| RSS of a node | 1.3–1.5 GiB | 0.7–1.2 GiB |

\* In these rounds, 6 to 42% of a site's fetches were not sent, because the load generator already had 2,000 in flight. The
nodes were about 30% busy; the generator is the probable limit, but that is unproven. The 30-node run is from a
slightly earlier build with a 2 GiB heap, and its link delay began during its first rounds.

In a large site, the leader of the metadata shard saturates first during an import: it was 90% busy while most
other nodes were at 40 to 65%.

## An unexplained backlog of fetches

One process generated 1,000 fetches a second for each of two sites. With 1,000 projects all four rounds kept up;
with 140,000, four of seven reached the generator's limit of 2,000 fetches in flight, at both sites at once. The
nodes were about 30% busy, and their logs after the first three gave fetch requests a p99 below 20 ms. Pushes
use their own sockets and mostly kept their latency. We suspect the generator's shared HTTP client, but did not
prove it.

The generator now spreads its requests over four HTTP clients, each with its own selector thread. At f82f039, all
eight rounds kept up, and push p99 at the replica was 59 to 63 ms with 140,000 projects. That fits the suspicion,
but the build and the VMs also differed, and we did not repeat the run with one client.

## A slower large push

At f82f039, a push of 2 GiB took 146 s, and raised the p99 of small pushes from 63 to 108 ms. The earlier build, on
another 8-core VM, took 104 s, with 75 and 67 ms. Each is one run, and these VMs differ by more than that, so we do not
know whether it is a regression.
