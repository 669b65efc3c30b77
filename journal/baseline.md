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

The gap to [format 4's figures](earlier-figures.md#the-figures-of-format-version-4) overstates the gain in the product, because the
benchmark's warm-up and thread sizing changed too; see [push speed](push-speed.md).

## The final build against the baseline

Three runs each of `ebace4e` and `5523f3d`, alternating, with a site's three nodes on six cores of an
otherwise idle 32-core AMD EPYC virtual machine:

```sh
scripts/benchmark throughput --servers legate --rates 200,400 --duration 28s --warm-up 3s   # ebace4e
scripts/benchmark throughput --servers legate --rates 200,400 --duration 28s --warm-up 100  # 5523f3d
```

Each cell is the median, with the range in parentheses.

| Pushes/s | Build | p50 ms | p99 ms | CPU ms a push | Failures |
|---|---|---|---|---|---|
| 200 | baseline | 34.8 (33.7 to 84.4) | 455 (334 to 870) | 30.3 (29.7 to 30.3) | 0 |
| 200 | final | 24.1 (24.0 to 29.1) | 207 (168 to 419) | 28.4 (27.4 to 28.5) | 0 |
| 400 | baseline | 55.1 (44.5 to 167.0) | 258 (206 to 1,011) | 15.2 (15.0 to 15.3) | 0 |
| 400 | final | 33.4 (28.8 to 49.4) | 146 (117 to 254) | 14.5 (14.4 to 14.7) | 0 |

The final build's latency medians are all below the baseline's ranges, but the two ranges overlap except
for p50 at 200 pushes/s. In the third pair of runs the baseline was faster at 400 pushes/s. No run had a
p99 under 100 ms.

- The JVMs were cold, so these figures describe the first minute of load and not the steady state. The
  warm-ups differ: 3 s of open-loop load for the baseline, 300 pushes to separate projects for the final
  build.
- The CPU figures show no gain. Both builds kept the six cores almost fully busy at both rates, and the
  baseline reads the processes' CPU time whereas the final build reads the cores' busy time.
- Each commit ran its own benchmark code and default JVM options. `-XX:ActiveProcessorCount` is 6 for a
  node of the baseline and 2 for a node of the final build, so the gap is not the product's alone.

## Stock Git on three builds

One benchmark, that of `4392862`, started the nodes of each build through `--jvm-option=--class-path=…`. The older
builds got the JVM's default tuning, as they had then. The runs rotated on one 8-core VM, with one core a node:
`warm-up --cores 3 --rate 20 --warm-up 2500 --duration 20s`. The third run of `7ca1426` was cut off for lack of time.

| After the warm-up | Stock Git p50, ms | p99, ms | CPU ms a push |
|---|---|---|---|
| `baseline` | 33, 79, 68 | 64, 147, 123 | 49, 89, 85 |
| `7ca1426` | 71, 70 | 113, 128 | 96, 86 |
| `4392862` | 53, 49, 48 | 79, 78, 75 | 44, 39, 42 |

No push failed. The baseline's first run was the fastest of all; the VM's speed probably changed. No JVM had finished
compiling, so much of the gain is that of the [JVM options](jvm-options.md). With the same options, side by side on a
32-core machine at 150 pushes/s, `7ca1426` and `f035731` were level: p99 28 and 24 ms, CPU 15.0 and 15.4 ms, in one run.
