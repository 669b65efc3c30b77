# Leases that a request moves

## Problem

A request that needed a lease moved it first, and tried once to move it back if it failed. In the
first three seconds of a cut that attempt fails too. A refused recall then took effect after the cut,
a refused merge left the author's branch at the primary, and a merge at the replica left that branch
without a writer for the whole outage. Deleting a protection rule returned nothing.

No check noticed, because the simulator required one owner but not the right one. `LeaseLedger` now
derives the expected owner from the accepted commands. On the old state machine the model search
failed within two operations (grant, release), and the random schedules within the first 300 seeds.

## Options

| Option | Result |
|---|---|
| Answer "outcome unknown" once a recall is written | Honest, but the lease still ends at the wrong site. Kept only for a cut between the probe and the release. |
| Record a compensating step for each request | Needs durable state for each request, and misses a release whose request never arrives. Not built. |
| Put the home site in the row, and reconcile | Chosen. The row travels with the release, so the primary needs no memory of the request. |
| Complete a round trip before each step | Chosen for grants, recalls and merge when ready. It adds one round trip to them. A merge from a replica cannot afford it. |

## Decisions

- A merge lends only the review. The loan is a field of the review rather than only a lease row, because
  a review update is ordered with its source branch. A bare row could be overtaken by a later move of
  the branch, and two sites would then write the review.
- The merging site refuses if it has seen a later push. Otherwise a request to merge when ready that is
  repeated after a long cut would merge a commit that its author replaced hours before.
- Only the branch's tip becomes a revision when the loan ends. Commits that were overwritten meanwhile
  may be pruned, or missing at a site that joined from a snapshot.
- The time that a request may keep a loan is measured from its arrival on the primary's own clock. With
  only the row's timestamp, a replica with a slow clock would lose each loan before its merge ran.
- The reconciler has no durable index. A new shard leader reads each of its projects once, which also
  repairs the pinned scopes that earlier releases left behind.
