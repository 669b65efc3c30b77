# Keeping small pushes fast beside heavy users

At peak load a small push's p99 went from 129 ms to 673 ms beside one user with 200 pushing connections, and to
5.8 s beside 64 clones. The goal was 1.25 times the undisturbed p99. **It is missed:** one node reaches 1.1 to
1.7 times, and three nodes on three cores do much worse.

## The measurement

The load generator buffered every clone, and the flood came from a user who also made measured requests. Clones are
now streamed, and every disturbance has an account of its own.

Unless stated otherwise, figures are from `scripts/benchmark peak --projects 300 --monorepo-files 20000 --nodes 1
--cores 2 --rate 20 --stock-rate 15 --duration 20s --warm-up 12000` on 8-core AMD EPYC VMs, where the clients
used under half of their four cores. Each row is one run of two or three rounds of alternating phases, with 550 to
940 stock pushes in a cell. A p99 therefore rests on six to nine pushes, and builds were not alternated. Other work
landed between the rows, so compare within a row.

## Options

**A semaphore for bulk work**, the old design, gave clones half of the processors however busy the node was, and did
nothing about many small requests.

**Pacing by feedback** was chosen; [architecture](../docs/architecture.md#sharing-the-processors) describes it. A
limit on a user's concurrency alone was rejected unbuilt: one push at a time on each of three nodes would still
keep about four cores busy. Most of a push's cost is on Raft's threads, where no thread priority can attribute it, but
the CPU time of the process includes it.

**Low-priority threads** (commit 78e81ec, removed in f7ac983) ran each large fetch, unpaced, on a platform thread at
nice 19. Both designs ran on each of two VMs, in opposite orders, with phases of 15 s:

| | p99 alone, ms | p99 beside clones | Clones in a phase |
|---|---|---|---|
| Pacing | 80, 81 | 89, 116 | 161–221 |
| Nice 19 | 73, 91 | 235, 365 | 241–525 |

The guess that such threads would delay safepoints was wrong: the longest wait for one was 12 ms. Why they hurt was
not established.

## Changes

p50 / p99 of a small stock push, in milliseconds.

| Build | VM | Alone | 64 clones | Flood | 1 GiB push |
|---|---|---|---|---|---|
| Before | A | 52 / 103 | 67 / 194 | 361 / 678 | 56 / 131 |
| Pacing | A | 47 / 115 | 57 / 786 | 56 / 142 | 58 / 142 |
| [Own pack writer](read-path.md#fetches-without-jgits-uploadpack) | A | 49 / 89 | 52 / 203 | 52 / 113 | 47 / 79 |
| Charging socket writes and a queued request's start (15 s phases) | A | 44 / 80 | 50 / 89 | | |
| Repacking paced too; lower minimum; syncs every 4 MiB | B | 45 / 83 | 76 / 272 | 55 / 313 | 47 / 90 |
| Controller fixed | B | 45 / 75 | 50 / 113 | 49 / 118 | 50 / 102 |
| The same with `git.targetUtilization` 0.5 | C | 45 / 83 | 47 / 124 | 49 / 96 | |
| Half the burst, and the first 10 ms charged (removed: no clear gain) | B | 52 / 101 | 55 / 119 | 62 / 149 | 58 / 113 |
| The same | C | 36 / 59 | 35 / 99 | 41 / 101 | 45 / 83 |

- **Pacing alone made the clone storm worse**, probably because JGit's object graphs, one for each clone, then lived
  longer. RSS grew by 380 MiB in one phase.
- **The controller had a bias.** Each step began from all charged time, to which repacking added without ever
  waiting. A storm then took 1.9 of two cores instead of 1.2.
- **The flooding user is no longer refused.** Before, about one in six of those pushes failed; now they wait.
- **Syncing large files every 4 MiB.** In a script, beside three such writers, the p99 of a 4 KiB `fdatasync` was
  54–56 ms with 32 MiB between syncs, 11–13 with 4 MiB, 4–5 with 1 MiB and 2–3 alone. Throughput was 998–1,222,
  903–1,248 and 824–1,113 MiB/s. The effect on pushes was not isolated.
- **Sending cached responses through one buffer.** `ByteString.writeTo` copies whole pieces for each client. With three
  nodes, the first storm had raised their RSS by 150 to 330 MiB, and now by at most 6.

## Costs

- Heavy users get less. A flood completes 50 to 250 pushes a second instead of about 550. Another user's 10 MB
  push takes 1.2 to 3.3 s beside it.
- Near saturation, pacing can hit an ordinary busy user. At 500 pushes/s on two cores, p99 was 222 and 236 ms
  when a user's fifth request was paced, against 114 and 113 with a target of 1. Pacing from the ninth gave 69, 149
  and 144, against 295, 205 and 240. The runs alternated.

## Three nodes on three cores

With `--cores 3 --rate 12 --set git.targetUtilization=0.3`, the undisturbed load already takes over half of the cores.
Each JVM sees two processors, so its minimum allowance is twice what it should be. In two runs after the controller's
fix, p99 was 112 and 143 ms alone, 1,472 and 586 beside clones, and 384 and 249 beside the flood. The second had the
single buffer and the halved burst. There is no figure for the old build, which failed to load the data there.

## The flood that completed only 1,826 pushes

That run shared its disk with another benchmark's 2 GiB push. The likely cause is the disk: writers that leave
gigabytes unsynced raise the p99 of a small `fdatasync` to 570–960 ms, and every commit waits for one. On the old build,
six such writers cut a flood from about 4,600 accepted pushes in 12 s to 1,765 and 1,687. The original run cannot be
examined, so this reproduces the symptom without proving its cause.

## Open

- The rest of the tail is not explained. Candidates are the first 200 ms of a disturbance, and collector pauses of 10
  to 50 ms, which heavy users make more frequent.
- A node sees only its own CPU time: not that of other processes, nor of the leader to which it sends a flood.
- Receiving a large pack from another node is not paced, because a commit waits for it.
- A flood from at most eight connections for each node, or without a login, is not paced.
