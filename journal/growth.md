# Growing a site from 3 to 30 nodes

## Question

Under Zipf-distributed pushes, how much more does a site of format 6 take after it has grown from 3 nodes to 12, and to 30? The aims are 3.5 and 8 times. [The last run](placement.md#growth-from-3-to-30-nodes)
gave 2.8 to 4.6 times at 30, with another Raft library. Thirty nodes of two cores and their clients need 76 cores, and nodes that share one disk would measure that disk.

## Method

`8f67f028`, one run, on 2-core VMs with plain HTTP, behind the example HAProxy's routing. One 8-core VM runs `scripts/benchmark scale-out --routing BALANCER --clients 96 --rounds 0 --warm-up 140s --repeat-while FILE`, which keeps 32 clients for each node
in a closed loop over 2,000 projects. Nodes were added under that load. `vmstat` sampled each machine every five seconds. The hosts withheld 0 to 53% of a node's processor time (*steal*), and half of the client's.

The limit is the three nodes' rate times the number of nodes. The first project has 12% of the pushes and three copies, which caps the gain at 8.2.

| Nodes | Pushes a second | Gain over 540 | Limit | p50, p99 | CPU a push | Commands an entry | Machines computing, stolen, on disk, idle | Least idle machine |
|---|---|---|---|---|---|---|---|---|
| 3, last five rounds before the growth | 474–563 | | | 71–136, 600–1,040 ms | 6.2–7.0 ms | 1.7 | Not sampled | |
| 12, minutes 6 to 9 | 1,200–1,657 | 2.2 to 3.1 | 4 | 113–235, 940–4,420 ms | 8.0–9.4 ms | 1.4 | 64%, 13%, 1%, 23% | 0–12% idle |
| 30, minutes 6 to 8 | 1,819–2,771 | 3.4 to 5.1 | 8.2 | 163–333, 980–4,880 ms | 9.4–12 ms | 1.3 | 50%, 13%, 1%, 36% | 1–22% idle |

Both aims are missed. The rate at 30 nodes was still rising when the run ended. Afterwards the site had every acknowledged push.

## What stands in the way

- **The slowest machine.** In nearly every five seconds, some machine had almost no idle time, while the average had a quarter to a third. A closed loop collects its clients there. The planner moves load over
  minutes, and steal comes in episodes of seconds. [Withdrawing such nodes](full-size.md#second-run) was tried, and lost.
- **Smaller batches and colder JVMs** make a push half as expensive again. That alone caps 30 nodes at 6.5 times.
- **Not the skew alone.** On a new set of 2,000 projects, uniform pushes reached 1,666 to 2,967 a second, which is no more. Zipf-distributed ones reached only 1,048 to 1,268 there, because the planner
  needs minutes to isolate a project that has just become busy.
- **The client** was starved too, so these rates may be lower bounds.

## Growing is not free

For two minutes after each addition, the rate was as low as 40% and 25% of the earlier one, and p99 was up to 18 s, most of it in the client's wait for a free branch of the first project. In that time
shards are copied, leaders change, and new JVMs compile, all on saturated machines. Of about 1.4 million pushes, two failed: their advertisement waited 12 s at a node whose shard was moving away, and got status 503
instead of going to another holder.
