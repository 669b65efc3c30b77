# One scheduler, and no service locator

## The problem

About 35 periodic loops ran on `PeriodicTask`, on federation's `Tasks`, or on a `ScheduledExecutorService`. Each had its own rules for
logging, retrying and stopping, and none could be woken or tested without waiting. In `legate-federation`, 46 classes took only a
`LocalSite` and fetched the cluster, the configuration, the clock and the tasks from it.

## Options

| Option | Decision |
|---|---|
| One `ScheduledExecutorService` | Rejected. Steps block on Raft and on the link, so a cut could occupy the pool and delay heartbeats. Its clock cannot be replaced. |
| A timer thread that starts a virtual thread for each step | Rejected. Git work can occupy all carriers, and each step would take two wake-ups. |
| A platform thread for each loop, parked through an injected clock | Chosen. `SchedulerTest` drives it with a manual clock. |
| Workers that run only after events | Rejected. A shard snapshot skips record listeners, so a missed event would strand work. They also run every five seconds. |
| Running a worker at once after each event | Rejected. The old intervals also batched work, such as the number refills of a shard into one entry. A worker keeps its interval as a minimum pause. |

Twelve loops became workers. By their intervals, they made 61 steps a second on an idle node, and now make 2.4, or 7.2 on the leader of the
metadata shard. We did not time this change by itself.

Waits inside a request still poll in four rare cases: a full handoff limit, a delegation in transfer, a project between two shards, and an
archival that waits for a site. Each ends on a condition that no listener reports.

## The cost of explicit dependencies

Constructors grew by up to four parameters, and `CommandRouter` has eleven. In return a class that only reads the log takes `SiteLog`,
and several no longer need `LocalSite` at all.
