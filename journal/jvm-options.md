# JVM options

The launchers, the local cluster and the systemd unit each had their own options, and the published figures
used yet others. They now share `server.options`. Each variant below was given with `--jvm-option`, in
rotating order. Ranges span all runs.

## The compiler

After 20,000 pushes a node still used twice the CPU time of a compiled one.
`warm-up --nodes 1 --cores 3 --rate 30 --warm-up 20000 --duration 20s`, each variant on the same four 8-core VMs:

| Variant | CPU ms a push, first 20 s | After 20,000 pushes | Time for those, s | Ready after SIGKILL, s |
|---|---|---|---|---|
| The JVM's defaults (8 runs) | 29–40 | 15.4–22.2 | 43–52 | 5.5–8.9 |
| C1 only | 19–23 | 10.7–15.7 | 44–49 | 4.9–6.4 |
| `CompileThresholdScaling=0.2` | 44–47 | 15.9–19.5 | 40–49 | 6.8–9.8 |
| A tenth of tier 3's thresholds | 28–34 | 20.1–23.5 | 37–57 | 5.9–7.8 |
| **Inlining limits 100, 1000, 9** (8 runs) | 23–34 | 6.9–12.0 | 34–49 | 5.8–7.8 |
| Inlining limits 50, 500, 6 | 23–30 | 9.8–11.3 | 37–38 | 5.4–6.6 |
| Inlining limits 35, 250, 4 | 21–31 | 8.3–13.3 | 33–45 | 6.2–7.7 |
| The chosen limits and `CompileThresholdScaling=0.2` | 31–35 | 8.6–11.9 | 22–35 | 8.1–8.5 |
| The chosen limits and an AOT cache with profiles | 25–30 | 8.2–11.0 | 20–35 | 3.8–5.0 |

The limits are `FreqInlineSize`, `InlineSmallCode` and `MaxInlineLevel`. The chosen ones cost nothing measurable
later: after 65,000 pushes, at 200 a second on a 32-core machine, a push took 4.2–5.5 ms of CPU with the JVM's
defaults, 4.5–5.3 with them, and 5.0–6.0 with 50, 500, 6 (three runs each). Their effect on the loops of a large
push or a repack was not measured.

- **The AOT cache** saves 2 s of start-up and a quarter of the warm-up, but its 125 MB need a training run with the
  same jars and JDK build. It was [added later](start-up.md), without its profiles.
- **Lower thresholds** also save a quarter of the warm-up, but delay readiness by 2 s. Lowering only tier 4's
  changed the CPU time by less than the noise (9.0–10.6 against 9.9–10.8 ms, three pairs).

## The heap

The first comparison used one node a site and about 50 pushes/s, five variants at a time on a 32-core machine,
three runs each. It was the wrong experiment: too few pushes met a pause to move the p99, and the compiler's
CPU time hid the rest.

| Variant | Stock Git p50 | p99 | CPU ms a push | RSS, MiB |
|---|---|---|---|---|
| G1 | 25.2–29.7 | 35–43 | 6.4–9.4 | 940–962 |
| `-Xms1g` | 27.2–30.0 | 36–40 | 7.2–8.5 | 1,136–1,155 |
| Transparent huge pages | 26.6–29.8 | 38–40 | 6.6–11.0 | 956–989 |
| Compact object headers | 26.0–29.0 | 36–38 | 6.1–8.4 | 924–957 |
| `MaxGCPauseMillis=10` | 25.6–28.2 | 37–41 | 6.1–7.5 | 830–1,080 |
| `MaxTenuringThreshold=1` | 25.9–29.1 | 35–38 | 7.5–9.0 | 708–955 |
| `MALLOC_ARENA_MAX=2` | 26.7–29.1 | 39–40 | 7.2–8.5 | 924–945 |
| Parallel | 26.1–28.3 | 36–37 | 6.5–8.0 | 912–927 |
| ZGC | 26.4–29.7 | 37–38 | 7.2–10.5 | 1,307–1,436 |
| Generational Shenandoah | 26.1–29.2 | 37–40 | 8.6–11.2 | 1,476–1,488 |

A GC log then showed that G1 shrinks the heap to 300 MB, and that each young collection copies the same 25 MB of
caches. The second comparison used three nodes on six cores, the inlining limits and `-Xlog:safepoint`:
`throughput --servers legate --warm-up 9000 --rates 500,150 --duration 22s`, two variants at a time.

| Variant | Pauses, ms a second | p99 at 150/s | CPU ms at 150/s | p99 at 500/s | RSS of a node, MiB |
|---|---|---|---|---|---|
| G1's defaults | 14–34 | 24\*, 23, 28\* | 13.1–15.4 | 237\*, 104, 886\* | 730–880 |
| Fixed heap, huge pages, compact headers | 5.5–8.4 | 19, 16\* | 11.5–12.5 | 104, 122\* | 1,200 |
| **Those and `MaxTenuringThreshold=1`** | 3.1–8.2 | 14, 14, 16\* | 10.0–11.4 | 80, 88, 158\* | 1,290 |
| Those and `-Xmn96m` | 9.1–16 | 17, 17, 17 | 10.6–12.3 | 103, 81, 62 | 960 |
| ZGC, with the options of the second row | 0.8–2.5 | 16, 13, 15 | 11.4–12.0 | 186, 106, 111 | 1,420 |

\* The host was busy, which overstates the gain over the first row.

ZGC has the shortest pauses, but on two cores a node its concurrent work takes what they save. Huge pages are left
out of the defaults: other systems than Linux reject the option, and by themselves they gained nothing measurable
(4.7–5.2 against 4.5–5.3 ms). Neither did compact headers (4.6–5.3 ms); they stay as part of the measured set.

## Native memory

`peak --warm-up 3000 --phases none,none`, one run each, RSS of the six nodes: 1,359–1,593 MiB by default,
1,245–1,454 with `MALLOC_ARENA_MAX=2`, and 1,221–1,352 with `TrimNativeHeapInterval=10000`.
[The store's cost](store-cost.md) has the choice of the interval.

The heap's limit is 1 GiB, which the local cluster and the benchmarks always used. The systemd unit's 2 GiB, with
800 MiB outside the heap, could have let a node grow to nearly 3 GiB.
