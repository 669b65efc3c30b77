# What a push costs the store

## Problem

Repacking was 22% of a push's CPU time and applying entries 17%. The aim was a third of each. Repacking
fell to 43% where nobody clones, partly by deferring work. Applying did not get measurably cheaper.

## Method

All runs are in process, on two cores of one 8-core AMD EPYC VM. Each variant ran once on each of three
pairs of cores, in rotated order. Ranges cover the three runs; identical code varied by up to 25%.

| Workload | Command after `scripts/benchmark` |
|---|---|
| Text | `store --pushes 15000 --rate 700`, second round: 200 projects, whole objects |
| Long text | `store --pushes 35000 --rate 800`, mean of both rounds |
| Binary | `store --projects 10 --binary-bytes 200000 --rate 100 --pushes 2500` |
| JGit | `ingest jgit.git --pushes 6800 --rounds 1`: its history as Git's thin packs |

## Kept

| Change | Workload | Before | After | Cost |
|---|---|---|---|---|
| A full repack waits for doubling, unless a reader asks for bitmaps | Text, first round: µs of repacking a push | 514–648 | 425–431, with the rows below except the next | 7% more bytes in files until a clone |
| Without such a reader it also waits for 16 MiB | Long text: the same | 411–465 | 306–345 | See below |
| Values of 16 KiB or more go to RocksDB's blob files | Binary: MB written a push | 2.39–2.42 | 1.70–1.81 | The scrub iterates, because `verifyChecksum` skips them |
| Bytes alone start fewer repacks, and large packs merge by the dozen | Binary: the same | 1.70–1.81 | 1.38–1.52 | Clones 0.92–1.09 s to 0.95–1.11 s |
| A repack reads hot objects in one scan | JGit: s of repacking | 18.5–21.3 | 15.9–19.8; no gain on text | 8 MiB of heap |
| Hot objects are deleted 128 at a time | One text project: slowest apply, ms | 21–27 | 16–18, but 7–32 in six other runs | |
| A Bloom filter on each key's table | Text: apply time divided by ingest time | 1.71–1.87 | 1.65–1.68 | |

The last three gains are near the noise.

Together, repacking on long text went from 669–785 to 306–345 µs a push. On JGit it went from 28.7 s (one
run) to 15.9–19.8 s, with 2–10% more bytes in files.

The 16 MiB threshold defers work. Files took 141–144 MiB instead of 120–122, and the first clone of all
projects 1.7–2.9 s instead of 1.7–2.0. Those clones then started 20–23 s of repacking instead of 6–7 s,
which is more than the 9 s saved. The files ended smaller, at 104 MiB against 114. So it gains only on
nodes where a project is not cloned, and a project that is cloned all the time is repacked as before.

## Rejected

| Change | Result |
|---|---|
| No RocksDB write-ahead log | Apply 398–455 to 325–374 µs, and half the bytes written; about 1% of a cluster's CPU. Each file deletion would need a memtable flush, and each crash a long replay in a cold JVM. |
| A delta window of 4 instead of 10 | Repacking 593–674 to 423–528 µs, but files 2% larger on text and 5% on JGit, for good. |
| Our own bitmap writer, ancestors first | Text 653–837 to 647–740 µs, JGit 28.7 to 30.1 s. Removed by "Let JGit compute the bitmaps again". |
| A second chance for rows in the read cache | Apply 355–412 to 348–430 µs |
| `ByteBuffer` instead of `MemorySegment` in pack indexes | 265–448 to 270–581 ns a lookup |

## Wrong guesses

- **Repacking seemed to fall to 30%.** The benchmark cloned between its rounds, so no project doubled in
  the measured one. A cluster profile, in which repacking was still 10% as before, exposed that. The
  16 MiB threshold came after that profile; no cluster run has isolated it.
- **Graph walks and bitmaps dominate.** On generated pushes the delta search is half of a repack, because
  the benchmark's client sends no deltas. On JGit's history it is a sixth.
- **Applying has a hot spot.** Of its 16% in a cluster, memtable inserts are 2.4, two range scans 2.0,
  point reads about 2 and the write-ahead log 1.1. The rest is spread over the state machine.

## Native memory

`peak --cores 3 --warm-up 500 --rate 40` with 14,000 projects, Native Memory Tracking and
`malloc_info`, on three nodes of one run:

| Beyond the heap | MiB |
|---|---|
| Free memory in glibc's arenas, of which a trim returned 280–300 | 380–425 |
| JVM: metaspace 95, code 85, collector 50, direct buffers 50, other 65 | 345 |
| Other allocations, by subtraction; RocksDB's budget is 256 | about 250 |
| Mapped files | 70 |

With `-XX:TrimNativeHeapInterval=5000`, RSS minus the committed heap fell from 975–1,000 to 675–685 MiB.
A trim locks one arena after another and took 16 ms at the median, so the interval is 30 s.

With that interval, `--rate 70` and the whole heap resident (`-Xms1g -XX:+AlwaysPreTouch`), six nodes had
1,777–1,826 MiB, and a high-water mark of 1,849 MiB. That run saturated its cores, and a trim took 71 ms
at the median and 862 ms at most.
