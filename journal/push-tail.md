# The slowest pushes at full size

## Question

At two sites of 30 nodes, [a push's p99](full-size.md#third-run) is over twice its limit, while no resource is near its own. What do the slowest 1% wait for? Does the balancing of leaders and shards cause the tail that it should
remove? One machine cannot answer that: it does not hold 60 nodes with 5,000 fetches a second, and its nodes share their processors and their disk.

The second run asks whether keeping requests away from stalling nodes lowers the p99 on real hosts, whose stalls one machine can only imitate.
