# Figures that were not measured again

The manual keeps one current figure for each benchmark. These came from release 0.1.0 or before, on a 32-core machine with three nodes
for each site. Only 8-core machines were free of other work later, so the current figures use smaller sites and cannot be compared with these.

| Benchmark | Result |
|---|---|
| `peak --warm-up 8000 --duration 25s --rounds 2 --stock-rate 20` | Stock Git p50 / p99 of 66 / 258 and 57 / 146 ms, with 4.7 of six cores in use |
| The same beside heavy users | The p99 rose from 185 ms to 306 beside 64 clones, and to 257 beside 200 pushing connections. A push of 1 GiB did not raise it. With one core a node, it rose up to 13 times. |
| `replication --cores 8 --duration 25s` | p99 of 17 ms for a local push, 245 for a forwarded one, and 263 for a merge from the replica |
| `handoffs --cores 8 --rounds 5` | p99 of 322 ms for moving branches. That of other branches rose from 11.5 to 16.2. |

## What does not fit on eight cores

- `replication --cores 3` with six nodes collapsed at peak load. At `--rate 15` its median push still took 230 to 410 ms. That run showed that a
  briefly lagging node could refuse a push with 503 after one slow ping, which is fixed. Forwards are now timed on separate machines.
- `peak --nodes 1 --cores 3` with the default ten stock Git pushes a second used 1.8 of the clients' two cores. Stock Git had a p50 of 168 ms and
  a p99 of 645, and a restart took 6.1 s. With three a second the medians fell, but the p99 stayed above 240 ms. We did not find out how much of
  that tail is the server's.
- `large-push --cores 3` once took 146 s for 2 GiB with six nodes on one disk. The current figure has one node for each site.
