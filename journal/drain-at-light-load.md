# A drain's share of a lightly loaded node

## Problem

[The gates](backlog-isolation.md) keep a backlog to a fifth of the time of the disk and the log, whether a site takes one push a second or 70. That gave 20 to 27% of the link, less than
19c51aa9, while [faster gates](backlog-packs.md) raised the p99 of a push up to five times at peak load, because the processors became busy. The goals are 90% of the link and 1.5 times the p99. **Both are missed.**

## Where a drained MB goes

The first plan was to make a MB cheaper. This is async-profiler's CPU profile, kernel included, of the primary's three nodes during most of a drain of 8,000 updates and 960 MB. It had few users and no pauses, and ran on three
cores of an overloaded machine, so only the proportions count. The total is 138 s.

| Threads | Share | Of which, as shares of the total |
|---|---|---|
| Virtual threads | 29% | Receiving files 6%, including their hashes and syncs |
| The compilers | 19% | The path of a backlog is cold when a drain starts |
| gRPC's event loops | 18% | Headers 3%, data frames with their parsing 3%, decryption 2%, the kernel's sockets 2% |
| Applying the log | 14% | |
| Raft's connections, RocksDB's flushes and compactions | 7% | |

No leaf has more than 2.4%: SHA-256 and the copying of byte arrays have about that each. Page faults, which we had suspected, have about 1%. So removing a copy gains about 1%, and plain TLS streams
could gain at most gRPC's 18%, less their own encryption and system calls. Neither was built: 90% of the link needs half of the present cost or less.

## Design

| Option | Judgement |
|---|---|
| A larger constant share | Lost earlier, at peak load. |
| A share that follows the rate of users' writes | Not built. It ignores fetches, and the size of the node. |
| The scheduling delay alone | Not built. It rises only once pushes already wait. |
| **A share that rises while the process uses under half of its processors and its threads do not wait** | It starts at the configured value, so the first second needs no feedback. It rises by 0.4 a second, up to 0.8, and falls five times as fast. |

## Results

All runs use [the manual's command](../docs/sites.md#measured-drain), alternately with 19c51aa9, to which only the benchmark's commits were added. *Withheld* is the time for which the machine's processors waited for their host, over a whole run.
Latencies are the p99 of stock Git in ms, connected / draining. A connected p99 is that of 180 pushes.

**25,000 updates and 3 GB, with this design.** The host disturbed the connected phase of the first four runs, so only the last pair has meaningful ratios.

| Build | Withheld, s | Drain, s | Link | Primary | Replica | Light client at the primary | Leader changes |
|---|---|---|---|---|---|---|---|
| 19c51aa9 | 666 | 100 | 24% | 551 / 797 | 553 / 759 | 515 / 729 | 8 |
| This design | 497 | No result within 290 s. Fetches were refused as overload. | | | | | |
| 19c51aa9 | 619 | 110 | 22% | 581 / 728 | 664 / 569 | 414 / 645 | 16 |
| This design | 76 | 84 | 29% | 460 / 120 | 564 / 137 | 567 / 94 | 16 |
| 19c51aa9 | 2 | 76 | 32% | 58 / 302 | 64 / 320 | 29 / 258 | 26 |
| This design | 3 | 81 | 30% | 56 / 125 | 60 / 113 | 28 / 87 | 6 |

In the fourth run, four fetches were refused before the cut. No other request failed in the runs with a result, and both sites had each update once and in order.

**25,000 updates and 350 MB, with the constant share** (`8f67f028`). These runs also fetched all content from both sites. No request failed.

| Three runs each | 19c51aa9 | Constant share |
|---|---|---|
| Withheld, s | 59, 5, 3 | 189, 81, 52 |
| Drain, s | 27, 20, 21 | 46, 39, 36 |
| Stock p99 over connected, primary | 3.41, 2.37, 1.40 | 2.12, 1.17, 1.74 |
| The same at the replica | 2.79, 1.95, 2.01 | 1.70, 1.06, 1.69 |
| Light client, primary | 4.55, 3.14, 2.84 | 3.04, 1.66, 3.16 |
| Lag p99 in a project without backlog, ms | 660, 741, 429 | 210, 595, 504 |

**A tenth of peak load** (`--rate 7 --git-rate 12 --duration 10s`, 10,000 updates and 1,200 MB), one run of this design, directly after the run without a result: 32 s, or 28% of the link. The primary's nodes were 43 to 50% busy, which is the
design's limit, and the stock p99 was 84 / 309 there and 107 / 259 at the replica. The host was probably still starved.

**So this design has no demonstrated gain.** It never ran alternately with the constant share: that comparison was lost to a time limit that we had set too low. At peak load the constant share gave 27% and 1.3 times with 10,000 updates, and
20% and 1.4 to 1.6 times with 25,000 in an older build, so the rising share may have traded latency for rate there. Compare the two on a quiet machine at both loads, and delete `BackgroundShare` unless it wins.

## The limit

In the undisturbed run the primary's 12 cores were 55% busy at 30% of the link, and peak load alone takes about 45%. The p99 had already doubled. At 32 to 50 ms for a MB, 90% of the link would make them 75 to 90% busy, and the profile has no single cost to remove.
On [60 machines](full-size.md#third-run), where a node receives about a tenth of its site's bytes, the same build used 57% of the link, at 2.2 to 2.5 times the p99.

A budget for each pair of nodes, instead of the smallest share that any receiver issues, was not built. With 128 MiB for a whole site, it binds only if a delivery takes over a second at the link's full rate.

Not measured: updates of 12 MB, new JVMs, and sites of four cores.
