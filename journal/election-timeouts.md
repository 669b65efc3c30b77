# Elections and restarts

## Starved machines

Six nodes on two cores deposed leaders that were only waiting for a core, and the backlog scenario failed. The first
fix gave small local clusters a timeout of 1 s. It did nothing for a real site under load, and made their failover slow.

| Option | Verdict |
|---|---|
| Double the timeout after each election | A real failure would lengthen the next failover. Not built. |
| Measure only the node's own scheduling delay | A healthy follower would still depose a starved leader on another machine. Not built. |
| Measure that and the delay of heartbeats, and ignore the two worst of the last 30 seconds | Chosen (`ElectionTimeout`). One pause or cut changes nothing. |

Ratis's follower sleeps for a whole timeout and cannot be woken, so a longer timer would also delay the replacement
of a killed leader. The timer therefore stays short, and we withhold the pre-vote while the leader is within the
adapted timeout and its port does not refuse connections. Only a candidate's and a leader's timers grow. Ratis's
own pause monitor, which deposed a leader after any pause of 600 ms, is off.

With six nodes and the clients on two cores of a VM, `PolicyScenarioTest` passed in both of two runs. In the first one's three minutes
the logs showed 23 new leaders: 14 in the first 40 s, which is one for each shard, and 9 within 20 s about a minute later. In the second,
they showed one election in the three and a half minutes after the leaders had been balanced.

## Failover and rejoining

`benchmark failover --rounds 3 --megabytes 512`: both sites and about 140 pushes a second on one saturated 8-core VM. Each
cell is the slowest push on the surviving nodes in each round, in ms. No push failed.

| Fault | After the fault | While the node rejoins | While it regains leadership | Ready after, s |
|---|---|---|---|---|
| SIGKILL | 786, 332, 439 | 280, 223, 159 | 244, 219, 353 | 45, 24, 20 |
| SIGSTOP | 456, 549, 468 | 184, 95, 103 | 139, 280, 161 | 0.2, 0.1, 0.1 |
| Planned stop | 116, 115, 103 | 134, 133, 129 | 273, 244, 237 | 19, 18, 18 |
| Wiped disk | 426, 438, 369 | 148, 250, 188 | 170, 345, 341 | 33, 33, 27 |

The snapshot delays pushes no more than a plain restart does, so we did not pace it.

On two cores a node was given a shard 13 s before it listened for HTTP, because only its Raft member was checked. A node now
reports that it is starting until it has been ready once. After that change, three kills gave 730, 514 and 366 ms, and three pauses
342, 437 and 352 ms; the killed nodes were ready after 32, 27 and 21 s.

A restart on this machine misses the goal of 10 s, for lack of CPU time. A profile of its first 12 s showed 23 s of it: 8 s of
compilation, 6 s in the main thread and 3 s applying entries. An archive of the node's classes (`-Xshare:dump`, 116 MB) gave
10 to 15 s against 15 to 21 s, in two alternating pairs of three restarts. It needs a training run for each build and JDK, so it was not shipped
until [a later change](start-up.md).

## A hang at start-up

One 2-core node in about 400 hung at start-up. Both carrier threads were blocked, and the monitor of the JDK's
cleaner list had waiters but no owner.

Our first guess was that pinned threads waited for that monitor behind an unmounted virtual thread. A test of that
arrangement did not hang. It takes three parties:

1. A virtual thread waits for the monitor, is chosen as the successor, and needs a carrier.
2. A platform thread waits behind it, without a timeout, while it loads a class.
3. Every carrier is pinned by a virtual thread that waits for that class.

`CarrierWatchdogTest` builds this, and hung in three of three runs without the watchdog on JDK 25.0.3. It matches
what we saw on the node, which we could not make hang again. More carriers only need more threads in step 3.

Raising the scheduler's parallelism afterwards had not helped, because `ForkJoinPool` starts a worker only for a
task that finds its queue empty. `CarrierWatchdog` instead starts threads that run the queued tasks through
`awaitQuiescence`, when a probe does not run and the carriers use no CPU time.
