# Merges with many sites

## The problem

A merge to a protected branch must hear from every site that can hold a status, a thread or a veto. It asked them one after another, so
nine sites meant eight round trips, and any one site's outage stopped the merges of all projects. The only way out was
`federation.mergeWhileDisconnected`, which covered every project, needed a restart of the primary during the incident, and left no trace of who had set it.

## Decisions

A merge asks the writers of its project, all at once. The list comes from the project's own state and not from the catalog's subscriptions: a site that is
leaving can still hold a veto, and one that is joining cannot. Imports, archiving and the recalls of one command do the same.

The choice to merge in a cut is a field of the project or the organization, whose value is its expiry. The catalog gives it an audit entry, a check for
concurrent edits and replication, and the primary can write it during a cut. We considered a field of the protection rule. It would have needed an edit for each project
in an incident, and rules have no clock.

The old key also skipped the connected sites, which saved a round trip. The setting does not. It now only loses what a cut makes unavoidable.

## Round trips

| Merge requested at | Review's owner | Before, with *n* replicas | Now | Least possible |
|---|---|---|---|---|
| The primary | The primary | *n* | 1 | 1 |
| A replica, the only writer beside the primary | That replica | *n* | 1 | 1 |
| A replica, with further writers | That replica | *n* | 2 | 1.5 |
| The primary | A replica | *n* + 2 | 2 | 1 |

The column "before" is counted from the code. [Performance](../docs/performance.md#nine-sites) has the measurements.

**With further writers, one round trip is impossible.** A veto that Austin acknowledged just before the request must stop the merge. So news of the request must travel from
Bangalore to Austin, Austin's answer to Frankfurt, and the result to Bangalore: three crossings. We use four, because the primary asks Austin. The third
would need requests between replicas, which today carry only heartbeats, and a fallback for each broken pair. It would save 95 of about 410 ms. Not built.

**A replica's review** took three round trips at the primary even with parallel requests, which we had not expected: 614 ms. They were the request for
statuses, the probe before a recall, and the recall. The first is a probe too, so the second is now skipped.

The owner could lend the review in its answer to the first request, which would make it one. We did not build that. A request that a silent cut has delayed
would move the lease after the user was refused, and [loans](lease-loans.md) exist to prevent that.

## Other costs of nine sites

Each node opened its 21 connections to every node of every other site, although two replicas exchange only heartbeats. It now keeps three to those. We found that by
reading. A replica's node in a local cluster of nine single nodes now has 113 sockets.

Our first measurement of the primary's CPU time was wrong, in two ways. It subtracted a sample of idle time that still contained the previous step's repacks, which gave
-1.5 ms for a push without subscribers. And the projects with eight subscribers were also those of the warm-up, which were large and being repacked: 15 ms, against 4.1 to 5.7 ms
for one to four subscribers. The benchmark now uses separate projects, subtracts nothing, and takes the groups in turn. It was repeated only on four shared cores, where
each subscriber adds about 0.6 ms to 6.5 ms. The corrected run has no counterpart with two sites, so it does not show that a site without a subscription costs a push nothing.

Stock Git's median at a replica was 38 ms with nine sites, and 31 and 34 ms in the undisturbed runs with two, while the light client's hardly moved. We suspect the five cores that Git shares
with the emulated links and the other clients, but did not confirm it.
