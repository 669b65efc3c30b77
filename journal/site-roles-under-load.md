# Switchover, promotion and rejoin under load

## Problem

The first run of `scripts/benchmark site-roles` with 14,000 projects gave no figures in 720 s, and a push had taken 4 s during a promotion with 140,000. Both ran on a saturated machine.
With progress output and an idle machine, the whole scenario took 174 s, and nothing was stuck. It showed three other faults:

- Each operation raised the p99 of unrelated pushes from 25 ms to between 200 and 520.
- The benchmark had no users at the rejoining site. With 20 pushes a second there, the rejoin took twice as long, and their p99 was 38 s.
- Two of those pushes were refused. The primary had admitted the site and forwarded the relayed push back to it, and the forward overtook the Admit.

The figures below are in [the manual's setting](../docs/performance.md#losing-a-site). The builds ran one after another and not alternately, and contain other changes too. One run
on a starved host reached its time limit, and printed only durations.

## Where the time goes

A profile of two switchovers with 5,000 projects, on new JVMs, is flat. A project costs each site about 2 ms of CPU time: 38% compilation, 17% applying commands, 5% the lease
reconciler, 4% the replicator, and the rest spread over readers of the log. Nothing grows faster than the count of projects. Applying a handover and its acknowledgement takes about 0.4 ms on the shard's one thread, which
users' writes share.

The sweep is bound by round trips and not by processors. It takes 2,048 projects at a time, and visits each two or three times, because a step's effect arrives by the stream. A visit costs one or two round
trips, its commits, and a pause of 100 ms. With three shards, applying 14,000 handovers would take 1.9 s, so a switchover is about six times its limit. That was left, because the operation is rare and a
faster sweep takes more of the users' thread.

## Commits of a sweep

Eight pages submitted 256 commands each at once. The fair queue lets a user's command pass the queue, but it waits for two entries in flight and shares its own with 255 others. A
promotion's urgent step has no user, so it waited behind all pages, twice, and the push that had started it waited too.

| Option | Result |
|---|---|
| Smaller entries for every caller, in `CommandBatcher` | It would also split deliveries and pushes that expect one entry. Not built. |
| The backlog's commit gate, which pauses for four times each commit | Computed: 24 s for a promotion of 14,000 projects, and a minute more for a rejoin. Not built. |
| **A dozen commands for each shard, one commit at a time without a pause. A single command passes.** | Below |

| | Entries of 256 | A dozen |
|---|---|---|
| Switchover of 14,000: duration, s | 11.4, 9.0 | 15.1, 12.8, 13.7, 11.7; 15.7 and 12.3 on a starved host |
| Its push p99 at the worse site, ms | 519, 476 | 70, 78, 63, 89 |
| Its slowest push, ms | 867, 686 | 284, 304, 301, 275, all across the link |
| Promotion of 14,000: duration, s | 4.9, 6.7, 6.6 | 10.5, 11.4, 9.4, 8.8, 10.8 |
| Its push p99, ms | 434, 419, 388 | 85, 67, 73, 66 |
| Push p99 at the primary during a rejoin, ms | 429, 394, 446 | 83, 93, 105, 89 |
| Promotion of 140,000: duration and slowest push | 60 s and 4.0 s, on a saturated machine | 75 s and 0.15 s |

## Users of a rejoining site

The primary admits a project once at most 1 MiB remains, which can be 1,300 records. From then on the project's requests wait for all of them. The receiver gave each waiting project a turn of a dozen
records, and the window keeps up to 2 s of deliveries there, so a busy project got a dozen records in each such cycle.

| Option | Result |
|---|---|
| Admit only below a count of records | A project with a few hundred writes a second would never be admitted or handed over. Not built. |
| Let the sender mark urgent deliveries, which skip the gate | Built first, and kept for subscriptions. It misses a small project, whose deliveries have all left before anybody asks. |
| Tell the receiving node which projects have waiters | One more RPC inside the site, and state that must expire. Not built. |
| **A project that is not served keeps its turn** | It is useless until it is complete, so finishing one at a time shortens every wait. |
| **No commit gate during a rejoin** | Backlog still has one small commit at a time in each shard. |

| With 20 pushes a second at the rejoining site | Before | Marks and kept turns | Also no gate |
|---|---|---|---|
| Their p99, s | 38, and 2 failed | 13.5 | 9.9, 9.4 |
| A requested idle project is local after, s | 7.9 | 10.2 | 4.6, 8.2 |
| All projects, s | 67 | 61 | 39, 39; 54 on a starved host |
| Their p50, ms | Not printed | 19 | 52, 57 |

A call to a replica now waits for its caller's records before it is refused for a missing project, because the Admit is among them.

The marks and the kept turns were not measured apart. Removing the gate costs the served projects: their pushes' median is about three times as high while the rejoin lasts.

## What stands in the way

- **Pushes at a rejoining site still wait for up to 15 s.** This was not traced. The likely cause is the wait for the Admit, on JVMs that are ten seconds old. Relaying until the site has nearly caught up
  would remove it, but the site must then not serve a project that it is admitted to, and merges would still wait.
- **Other pushes' p99 is three to four times as high during any sweep.** A pause between its commits would lower that, and lengthen the sweep in proportion.
- **A small rejoin is bound by its projects and not by its bytes.** Without users, and before these changes, 500 MB in 14,000 projects took 34 s: 7 s for the catalog, and about 2 ms for each project. The data needs 4 s.
  On a link that is up for 6 s in 14 it took 63 s, or 6.7 times the 9.3 s that the data needs there. With 1.5 GB it took 93 s, or 3.3 times. The further GB thus took 1.6 times its share, so
  a site with real amounts of data should stay below three times, which no run shows. A visit of 2,048 projects that a cut interrupts is repeated.

## Wrong guesses

- That something was quadratic or stuck at 14,000 projects. Nothing in these runs explains the 720 s, other than the saturated machine.
- That a profile of the operation would show its faults. The worst appeared only when the benchmark put users at the site that was catching up.

Not measured: three sites, a restored copy, orphans or snapshots at this size, and stock Git.
