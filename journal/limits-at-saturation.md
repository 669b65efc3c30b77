# Limits on requests at saturation

## Problem

With [shedding](overload.md), push p99 still rose 4.5 to 7 times at five times the fetch capacity, and to 5 to 7 s beside 200 clones. The goals were twice the p99 of peak load,
and a goodput of 90%. **Both are still missed for fetches.** Beside clones the goodput is met, and the p99 is 2.4 to 4 times.

## Method

`scripts/benchmark overload --cores 6 --primary-cores 6` on a quiet 32-core machine, which leaves 20 cores to the clients. A temporary switch changed the variant between
phases of 7 s, on the same JVMs. Each figure is **one phase**, whose p99 rests on 140 stock pushes and includes the storm's start. Later phases are warmer.

## What the pushes waited for

- **The benchmark's clients.** They had four cores before. With 20, the unchanged build had a p99 of 243 ms beside 200 clones, not 5 to 7 s.
- **The kernel's run queue.** A request that needs no slot took 9 to 13 ms at the median during a storm, against 2 ms before it. A push has three requests and several hops
  between nodes, and each paid that. The limit aimed at a delay of 5 ms, although the processors were saturated with far fewer slots.
- **Refusals.** One costs about 0.1 ms on a warm JVM, and there are four or five for each fetch of the capacity. The selector and Jetty's platform threads were over half of that.
- **A leak.** `ErasureGuard` kept tasks in a set, and a task was a record whose hash changed with its close actions. So every request stayed on the heap, and G1's marking grew to a quarter of the
  CPU time. The benchmark's CPU time by thread showed it. The first table below has this leak, which inflates its later rows.

## Options

Stock push in ms. The capacity was 3,109 fetches or 462 clones a second.

| Variant | Fetches: p50, p99 | Served a second | Clones: p50, p99 | Served a second |
|---|---|---|---|---|
| Before | 117, 283 | 1,151 | 76, 199 | 362 |
| Endpoints created on the selector, as in the next rows' fetches | 99, 376 | 1,749 | | |
| Two fetch slots for each processor, fixed | 68, 241 | 1,771 | | |
| One slot | 59, 297 | 1,203 | 48, 66 | 374 |
| One slot, and a refusal closes its connection | 56, 365 | 1,092 | | |
| Eight slots, on platform threads | 109, 557 | 1,311 | | |
| The same at nice 10 | 89, 312 | 1,087 | 56, 235 | 454 |
| The same with a slice of 4 ms, so that a waking thread preempts them | 70, 402 | 1,038 | 55, 200 | 402 |
| The same under `SCHED_IDLE` | 52, 216 | 250 | 45, 183 | 396 |

Thread priorities were expected to remove the trade-off, and lost to a small limit. Only a quarter of a fetch is Git's work, and accepting, parsing and refusing keep their priority.
A thread of low priority can also hold a lock or delay a safepoint, and the threads that it starts inherit its priority. "Remove the threads of a lower priority" deleted that handler.

No fixed limit suits both storms, so the controller stays. Above 93% of the processors it aims at a fraction of its delay target, its minimum is half of what it was, and a lull of under a second no longer resets it.
Peak load had a p99 of 45 ms here, and the capacity was 3,492 fetches or 433 clones a second.

| Delay target at saturation | Fetches: p99 | Served | Clones: p99 | Served |
|---|---|---|---|---|
| 5 ms, as before | 294, 218 | 61, 64% | 190 | 102% |
| **2.5 ms** | 158 | 79% | Not measured | |
| 1.25 ms | 387 (the first storm), 190, 252, 155 | 27, 36, 41, 47% | 108, 181, 128 | 93, 100, 107% |

2.5 ms rests on one late phase. It was chosen because 1.25 ms also shed 17, 10 and 0% of 5,000 reads a second on 12 cores, where the former limits had shed none in two rounds.
**That load was not run with 2.5 ms.**

When pushes are a sixth of the overload, a fixed three push slots and one fetch slot for each processor lowered the stock pushes' median from 380 and 533 ms to 108, and the p99 from 919 and 1,792 to 314.
The operations served fell from about 840 to 650 a second, and the agents' own pushes waited for up to 8 s either way. The chosen limits were not measured under that load.

## 5,000 reads and 200 pushes a second on 24 cores

`read-load --cores 24 --primary-cores 3 --projects 300 --warm-up-time 35s --phases PEAK,SITE`. No request failed, and the site used 12 to 13 cores. Push p99 in ms:

| | Peak load | 5,000 reads and 200 pushes |
|---|---|---|
| Before, two rounds of 10 s | 23, 15 | 481, 32 |
| With 1.25 ms, three rounds of 8 s | 33, 15, 13 | 32, 46, 26 |

The median does not move (6.6 to 7.6 ms), but the p99 of a warm site doubles or triples, against a goal of 1.5 times. Its cause was not traced.

## What remains

- A goodput of 90% needs a refusal that costs 2.5% of a fetch, about 35 µs. In a profile of one node that refused seven of eight fetches, a refusal took about 120 µs. A third of that was
  the kernel's `accept`, `epoll_ctl`, `read`, `writev` and `close`. So even a path that bypassed Jetty and cost nothing would barely reach the goal, and only without TLS. It was not built.
- The first storm after a start is the worst, because its paths are not compiled yet.
- The lower fetch capacity [was traced later](fetch-regression.md).
