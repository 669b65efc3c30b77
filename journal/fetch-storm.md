# Where a storm of fetches spends its time

## Problem

At five times its fetch capacity a site served 51% of that capacity, and push p99 rose 8 times. [The goals](limits-at-saturation.md) are 90% and twice. **Both are still missed, and the code is unchanged.**

## Method

`scripts/benchmark overload --cores 6 --duration 8s --warm-up-time 35s --projects 60 --monorepo-files 500` on a quiet 32-core machine, in six runs of six storms each. A temporary switch changed the variant between
the storms. A p99 rests on 160 stock pushes, and includes the storm's start. At peak load a push took 34 to 37 ms, with a p99 of 49 to 52, and once 119. The capacity was 3,400 to 5,200 fetches a second.

## Where the time goes

- **Refusals.** In a profile of one node on two cores, the requests that passed took 31% of the CPU time. Most of the rest went to connections that were then refused, at an estimated 170 µs each: two turns of the selector, three virtual threads, and Jetty's objects.
- **The queue of the carrier threads.** Refusals wait in it together with each step of a push. The limit takes that delay for too many fetches, and stays at its minimum, which removes no refusal.
- **A limit that does not bind.** A fetch that never blocks frees its slot before the next one runs. The excess then waits for a carrier, where `EarlyRefusals` does not see it.

## Options

- *Screen:* while the queue is long, the thread that accepts a connection without TLS reads it once, and refuses it before Jetty sees it. That took about 25 µs. For one refusal in twenty-odd, the request had not arrived yet.
- *Yield:* no fetch but the first gets a slot while over eight virtual threads for each processor wait for a carrier.
- *Short queue:* early refusals keep the queue at 0.3 of its limit instead of 0.6.

Every variant, including the first, had an accept queue of 4,096 instead of 1,024, and read the queue's length without its lock.

| Variant | Served, % of the capacity | Stock push p50 | p99 |
|---|---|---|---|
| As it is, first storm | 38, 26, 31 | 85, 118, 95 | 485, 600, 347 |
| As it is, later storms | 29, 38, 48, 38, 50, 39 | 89 to 111 | 282, 341, 297, 429, 412, 503 |
| Yield | 33, 43, 35 | 93, 96, 95 | 284, 315, 301 |
| Screen | 62, 62, 61 | 163, 164, 153 | 566, 556, 472 |
| Screen and yield, first storm | 67, 61, 64 | 143, 154, 166 | 867, 826, 565 |
| Screen and yield, later storms | 78, 94, 80, 71, 71, 77 | 126 to 169 | 866, 601, 730, 493, 396, 677 |
| The same with the short queue | 68, 92, 91 | 135, 127, 107 | 555, 383, 433 |
| Screen and yield, with a delay target of 5 ms | 71, 81, 85 | 192, 206, 189 | 544, 638, 657 |
| Screen, yield at three threads, and a target of 1.25 ms | 56, 61, 63 | 128, 102, 96 | 481, 432, 346 |

The screen doubles what is served, and makes pushes slower: a request that needs no slot took 14 to 43 ms at the median instead of 6 to 12. The selector now computes for 40% of the time instead of 25%, and every open
connection waits while it empties the accept queue. With at most 16 accepts in each turn, on one node, that queue overflowed, and pushes waited 2 to 3 s for TCP to repeat their SYN.

It was not kept: "Refuse a flood of fetches on the accepting thread" has the screen, yield and short queue, and the next commit removes them. A push's p99 matters more than refused fetches, and the example HAProxy reuses connections with TLS, which never pass the screen.

## Below the capacity

At 85% of the capacity, in three storms with the screen and yield, and the processors 93 to 97% busy, nothing was refused. Stock push p99 was 79, 122 and 56 ms.

The unchanged limits were not run at such a steady rate. In a closed loop of 96 clients they refused nothing in 18 warm rounds, but 0.1 to 0.4% in the first minute of new JVMs, where format 6 made all wait.

## Capacity beside format 6

037ceef9 has no such benchmark, so 96 closed-loop clients in Python loaded both builds at the same time. Each replica had three nodes on four cores of its own, and the clients shared a busy machine. The table has three rounds for each of three starts.

| Operations a second | Format 6 | This build |
|---|---|---|
| Fetches | 4,585, 1,936, 1,019; 2,157, 864, 3,710; 2,622, 3,340, 3,382 | 2,704, 2,437, 1,198; 1,883, 957, 3,888; 3,261, 4,164, 4,613 |
| One push for five fetches | 1,094, 672, 1,265; 620, 684, 1,146; 934, 1,102, 1,032 | 845, 741, 842; 728, 1,106, 1,504; 975, 1,154, 1,110 |

The median ratios are 1.18 and 1.08, and single ones range from 0.59 to 1.62. Only in the third start were both sites saturated throughout. So no loss shows, but a loss of a tenth is not excluded.

## Wrong guesses

- **That 51% was the worst case.** With warm clients and a higher capacity, the median of nine storms was 38%.
- **That cheaper refusals would also speed pushes up.** The saved time went to fetches, and the processors stayed 98% busy.
- **That the variants could be compared on a shared machine.** One variant served from 18 to 81% there. Three nodes that share three cores, but are each told of two, shed almost nothing, because none reaches its target utilization.

## What stands in the way

- **Goodput:** at 170 µs for a refusal and 1.3 ms for a fetch, five times the capacity leaves at most 40%, which is what was measured. 90% needs the screen, or a load balancer that refuses.
- **Push p99:** the processors are saturated in every variant, and no variant had a p99 under 280 ms. At 85% of the capacity the median is 41 to 47 ms. So a storm must be held below saturation, at the cost of
  goodput, or pushes need processors of their own. Not tried: the screen on a thread of its own, the short queue alone, and a storm behind HAProxy.
