# Shedding load by scheduling delay

## Problem

[Pacing each user](isolation.md) protected others from one heavy account, but not from many. With 300 users at five times a site's capacity nothing was refused, and the
median request took 4 to 7 s. 200 clones raised the p99 of pushes tenfold, because each user brought 60 ms of unpaced computation.

[Architecture](../docs/architecture.md#sharing-the-processors) describes what replaced it.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What shows an overload? | The lateness of a sleeping virtual thread, while the process uses its processors | Request latency includes the link and the clients. Utilization alone cannot tell busy from overloaded. Delay alone would shed load on a machine that others keep busy. |
| How do pushes go first? | A limit for each kind, with a higher delay target for pushes | One priority queue starves clones, and a blocked request of one kind holds up the others. |
| What frees the slot of a blocked request? | It expires after 300 ms | A release at each blocking call: the next new call would forget it. |
| Who is refused? | The user with the most recent requests | Round robin over users refuses a person as often as each of 300 agents. |
| Long computations | Slices on one schedule for each kind | A bucket for each user, whose burst multiplies with the users. |

## A refusal is not free

The first build refused in the dispatcher, after Git's challenge. On one core with one node a site, at five times the capacity, it served 8% of that capacity, and the p99
of stock pushes rose 6.8 times: 2,000 refusals a second took the core.

A bare Jetty on that virtual machine needs 106 µs to accept a connection and refuse its request, and 82 µs if the selector's thread does it. A warm fetch took about 750 µs. If a refusal
costs the fraction *r* of a fetch, goodput at five times the capacity is at most (1 − 5*r*) / (1 − *r*). So 90% needs *r* below 2.5%, which a node that accepts a connection for
each refusal cannot reach. A load balancer that reuses connections lowers *r*; that was not measured.

`EarlyRefusals` therefore refuses the first, anonymous request. It knows no user, so it goes by the client's address. Its first version looked only at the queue. Hundreds of
fetches passed while the queue was short, arrived together after their challenge and were refused the expensive way: goodput was 20%, on a warmer JVM. It now counts those in between.

## Wrong guesses

- **That the delay of a healthy node is far below 1 ms.** At 90% of its processors it is 1 to 4 ms. Targets of 1 and then 2 ms kept the fetch limit at its minimum. At 5,000 fetches a
  second on three nodes of four cores, which the previous release served completely, 17, 41 and 45% were refused in three runs, and no processor time was saved. The target is now 5 ms.
- **That a fixed queue length would do.** A fast node starts 32 fetches in 20 ms, so early refusals never ended once they had begun. The length now follows the rate of starts.
- **That 10 ms tell a small fetch from a clone.** They are wall time, so on a busy node ordinary fetches were paced at a sixteenth of the node, with a p99 of 1.5 to 4 s. It is now 30 ms and an eighth.
- **That random users on random projects are a neutral load.** A user's first request for a project moves their personal leases across the link. That was nearly every request, so the first
  figures of both benchmarks measured mostly those moves. They are not shed, apart from a limit of 256 at once.

## Results

On a quiet 32-core machine. **The goals were missed:** a push p99 within twice that of peak load, and a goodput of 90%.

`scripts/benchmark overload --cores 6 --duration 10s --warm-up-time 50s`, with each storm three times in one run. This build and the previous release ran at the same time, each on half of
the machine. That left four cores for the clients, which could not send all fetches and probably delayed the pushes themselves, above all beside the clones. Their load was not recorded.

| | Previous release | This build |
|---|---|---|
| Stock push p99 at peak load, ms | 91 | 92 |
| The same beside fetches at five times the capacity | 783, 537, 669 | 661, 412, 437 |
| The light client's push p99 there | 6,369, 3,336, 3,519 | 776, 374, 656 |
| p99 of a served fetch, ms | 8,163, 4,579, 4,620 | 1,014, 897, 889 |
| p99 of a refusal, ms | None refused | 600, 412, 438 |
| Fetches served a second | 2,803, 3,969, 3,720 | 1,593, 2,002, 2,451 |
| Fetch capacity in a closed loop | 2,885, 2,912, 3,584 | 2,209, 2,265, 3,169 |
| Stock push p99 beside 200 clones, ms | 5,730, 7,225, 5,607 | 6,926, 6,681, 5,411 |
| Stock push p99 and operations a second when pushes are a sixth of the overload (one run) | 875; 1,552 | 1,779; 827 |

The client drops operations beyond 2,000 in flight, which shed most of the release's overload at no cost to its nodes. The lower capacity is unexplained; the builds differ in much more than admission.
The first build's limit of one fetch for each node kept pushes within 1.3 times beside the clones in two runs, at half the clone rate and against a slower baseline.

`read-load --cores 12 --phases SITE`, at 5,000 fetches a second and over 90% of the processors: 3.4% of the fetches failed in the first round of 15 s, and none in the next two. Push p99 was 227, 97 and 95 ms.

A restart with 14,000 projects ran once, with the first build, two cores a node and the load of lease moves above. A node listened after about 5 s, the site was ready after 12.7 s, and pushes were normal after
42 s, against a goal of 15. The compilers took about a fifth of the CPU time after the first five seconds. The AOT cache's method profiles were not tried under this load.

## Libraries

| Suspicion | Finding |
|---|---|
| RocksDB's Java cache has no high-priority pool | True, by the constructor's bytecode. It now has half. The gain was not measured. |
| RocksDB ignores insert hints while concurrent memtable writes are on | Only in a write group of several batches (`db_impl_write.cc`). Unchanged. |
| A clone's snapshot delays the erasure of purged values, and a scan can wait for memory with its iterator open | True, by reading. The purge then stays pending, which is correct. Unchanged. |
| Jetty keeps idle connections at the limit, and never reloads a certificate | True, and fixed. Its `KeyStoreScanner` reads no PEM files. |
