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

## The targets of format version 4

No target was measured on the final commit. Figures are one to three runs of recent builds on noisy VMs.

| Target | Status | Result |
|---|---|---|
| Push 20 times faster than across the link | Partly | p50 21 to 23 times; p99 15 to 17 times (cap 21) |
| Local push against peers | Missed | Added time 0.51 to 0.56 of JGit's (target 0.5); p99 1.27 to 1.42 of the client's (1.25); other peers not measured |
| Three times the throughput of 0.1.0 | Missed | 1.2 to 1.4 times, for under a minute; CPU 0.86 for a push, 0.8 for a fetch, 0.63 idle |
| p99 while draining | Missed | 2.4 to 3.4 times at the primary (target 1.25) |
| One faulty node | Met in two of three runs | The other had up to 1.43 times the healthy p99, and one request of 1,067 ms; none failed |
| Acceptance during a cut | Partly | 100% in one site's projects; 778 of 779 with the redirect; 83% and 68% in shared projects (target 90%) |
| Review numbers | Met | 1,200 from the reserve, and 5,000 in a new project |
| Drain at 90% of the link | Missed | 27 to 33% for small updates, 53 to 56% for 12 MB updates, 33% for one 300 MB push |
| Replication lag p99 within 145 ms | Missed | 168 and 173 ms |
| Forwarded pushes and merges | Missed | By 11 to 47 ms |
| Shared branches | Partly | Met for the moving branches; the p99 of others rose from 44 to 167 ms |
| Monorepo | Met | |
| Clones | Partly | Met for one client; 100 jobs not measured |
| Pages | Partly | p99 17 to 40 ms (met); Gitea not measured again |
| Capacity | Missed | 2.8 to 4.6 times on 30 nodes (target 8); the design load takes 37 to 56% of the CPU; 140,000 projects raised the p99 up to 3.4 times, before two fixes |
| Memory and start-up | Partly | RSS and the 2 GiB push are met; a restart at 80 GB took 22 s on two cores without an AOT cache |
| Bytes | Met | Disk 1.08 and 1.26 times; 2.4 and 1.1 bytes written for each byte drained |
| Size | Partly | 80 GB and 10 million objects work, and the second backup took 17 s; the p99 ratio is not established, and no restore was timed |
