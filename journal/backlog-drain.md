# Draining a backlog

## Problem

After a long cut the replica holds gigabytes, and the primary must take them in without slowing its
own users. Sending as fast as the link allows multiplied the primary's push p99 by 4 to 19.

## Method

```
scripts/benchmark backlog --nodes 1 --cores 3 --fetches-per-push 1 \
    --projects 100 --updates 10000 --megabytes 1200
```

Both sites and the load share one 8-core AMD EPYC virtual machine, 190 ms apart, with 70 pushes and 70
fetches a second at each. Three nodes a site on those cores were saturated before the drain began, so
each site has one node and one shard. The machines differ in speed, so compare within a run. The
connected phase comes first, while the JIT compiler is still at work, which flatters the ratios: p99
during the cut was about half of it.

## Credits against no credits

Three machines, each running both, at 200 Mbit/s.

| | Unthrottled | Credits |
|---|---|---|
| Primary's push p99 connected, ms | 40, 46, 30 | 50, 64, 36 |
| Primary's push p99 draining, ms | 744, 393, 132 | 97, 164, 71 |
| Replica's push p99 connected, ms | 35, 32, 27 | 74, 76, 35 |
| Replica's push p99 draining, ms | 281, 192, 188 | 39, 72, 41 |
| Drain, s | 59, 59, 57 | 106, 129, 91 |
| Backlog rate, Mbit/s | 164, 166, 165 | 92, 78, 107 |

The full size, 27,119 records and 2.96 GB, drained with credits in 249 s, while the primary's p99 went
from 90 to 141 ms (one run). On an unlimited link, no credits took 29 s and raised that p99 from 54 to
632 ms; credits took 97 s and raised it from 42 to 81 ms.

The goals were 1.25 times the connected p99 and 90% of the link, and both are missed. With three cores
the primary is the bottleneck even at 200 Mbit/s, so the controller can only trade one for the other.
It keeps the latency because a cut has already lasted hours, and a user who waits can
[overtake the backlog](order-per-ref.md).

## Real packet loss

Two machines with one node each, 190 ms, 200 Mbit/s, MTU 1500 and loss in both directions, sending
400 MB packs. Each figure is one 20-second sample of `legate_stream_sent_bytes_total`, in Mbit/s.

| Loss | CUBIC, 1 connection | CUBIC, 4 | CUBIC, 16 | BBR, 4 |
|---|---|---|---|---|
| 0.1% | 3.8 | 9.9 | 32 | 172 |
| 1% | 0.6 | 2.7 | 9.3 | 83 |

The rate grows with the connections, and two sites of three nodes have 36 in each direction by default. The
kernel's congestion control matters far more. The sender never took the lossy link for down.

## Wrong guesses

| Guess | What happened | Change, and its effect alone |
|---|---|---|
| A window of credit × (round trip + 150 ms) is enough. | It held five chunks, so most of 16 connections idled. | At least one chunk per connection: 3.7 to 9.0 Mbit/s at 1% loss. |
| The same. | Under loss a chunk takes three round trips. The sender never reached its credit, so the credit never grew. | Allow a second more unless heartbeats show a queue in the link: 18 to 83 Mbit/s with BBR at 1%. |
| The last second's rate bounds the credit. | Replies come in bursts, and each slow second cut the credit to its floor. | The best of five seconds: 35 to 70 Mbit/s on the unlimited link, on different machines. |
| The minimum round trip of several minutes is the base. | The benchmark starts at 10 ms, so 190 ms looked like a permanent queue. A route change would do the same. | The base follows heartbeats while the sender is idle: 46 to 92 Mbit/s. |
| A project that a user waits on has strict priority. | An idle project with one record left over from the cut waited 50 s behind it. | Urgent projects share half of the rate. |
| The drain's cost is in applying records. | Two thirds of the primary's Java CPU samples were delta searches in incompressible blobs, by the repacker. | The repacker skips those, and has a CPU budget. |
