# The baseline

The tag `baseline` is commit `ebace4e`, the first that pushes through a cut and converges.

`scripts/benchmark throughput --servers legate --duration 10s --warm-up 130s`, with a site's three nodes
on six cores of a 32-core AMD EPYC machine. One run.

| Pushes/s | p50 ms | p99 ms | p99.9 ms | CPU ms a push |
|---|---|---|---|---|
| 100 | 36 | 173 | 271 | 26.3 |
| 400 | 485 | 1,500 | 1,644 | 8.4 |

No rate had a p99 under 100 ms. Three runs of the nearby commit `09e2fc1`, after a warm-up of 28 s, gave
a p99 of 330 to 501 ms at 400 pushes/s. JGit's servlet, alternating with them, gave 67 to 150 ms.

The gap to [today's figures](../docs/performance.md) overstates the gain in the product, because the
benchmark's warm-up and thread sizing changed too; see [push speed](push-speed.md).
