# Read copies

## Problem

Only a shard's three members could serve a project. Other nodes proxied its fetches, so a site of 30 nodes had the read capacity of three for its busiest project.
That limit was read from the code. Three nodes of four cores [serve 1,000 reads a second](ci-load.md) of a project with 1,000 files on 40% of their processors.

## Options

| Option | Result |
|---|---|
| More voters | Each push would wait for a larger majority, and `FileReplicator` for every copy. |
| Raft learners | The leader would track them, and membership changes, exclusion and the witness would each need a case. |
| Cache packs at the proxying nodes | It spreads the bytes of identical clones, but no listing and no other fetch. |
| A copy of the project alone | It is smaller. But the log, its barrier and snapshots are the shard's, and the balancer already moves a busy project's neighbors away. |
| A follower of the shard without a vote | Chosen. The catalog's copies work that way, and both now use `NonVotingFollower`. |

## Decisions

- A read copy is a field of its own in `Shard`, not a mode of `ShardCopy`. Much code takes a `ShardCopy` for membership: the witness's positions, the batcher,
  retention and the record listeners. `isLocal` stays false too, so only fetches run there.
- It reads from the leader. A follower learns of a commit up to a heartbeat later, which each barrier would wait for.
- It measures no lag for each request, because without a local member a barrier asks all three members. It admits requests while its long poll has
  returned within 500 ms. So a stalled disk delays half a second of fetches, where a member would pass them on.
- Placement counts fetches, not processor time, which virtual threads do not report. A few very large clones therefore add no copy.
- The planner has its own counters. The balancer's have a half-life of a day, and a CI burst lasts minutes.
- A marker file names each read copy. Without it, a node that was down during the removal could not tell that store from a member's unfinished snapshot.

## Not measured

`ReadCopyTest` has stock Git clone from a fourth node, through a kill and a purge. Throughput with more than three copies was not measured:
`scripts/benchmark read-load --nodes 6 --cores 12 --phases PROJECT --project-rates 100,3000`, with and without `--set cluster.fetchesPerCopy=100000`, would show it.
The history checker does not run with read copies.
