# What a node spends on the size of its site

## Problem

With two sites of 30 nodes, each site spent five cores without any load, and two to four times the CPU time of three nodes under the same load.

## Changes

- A node opened 27 connections to each node of the other site, and 43 after its first cut. It pinged each every 10 s, and opened all again after each long cut. It now keeps fewer
  bulk connections to a large peer, opens connections more slowly, and pings them less often.
- A node without a vote in the metadata shard polled all three voters before each read of an idle catalog. It now stays with the leader that its refreshes confirm.
- Each node sorted the latencies of all links of its site ten times a second. It now does so only if its own latency could exceed the limit.
