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

## Refused atomic pushes

The history checker found that a refused atomic push kept its loans for three seconds, until the reconciler returned them, and that a
never-created name kept its row. Both new checks in `LeaseLedger` failed on that code, the model search within two operations.

| Option | Result |
|---|---|
| Evaluate the push as the owner of all refs before borrowing | Chosen. Only a race with the owner still leads to a refusal after a loan. |
| Return loans before the answer, or answer "outcome unknown" | Chosen. It adds a round trip to a push that borrows. |
| Keep the unused row, and move it with its enclosing scope | The table and the reconciler's work would only grow. Not built. |
| Delete the row at a site that also owns the enclosing scope | Chosen. The deletion changes no owner, unlike a release that deletes its row. |
| Lend the tag to the replica instead of the branch to the primary | Helps neither protected branches nor two sites' branches. Some owner must be in doubt for a round trip. Not built. |

Deleting rows broke two assumptions. A call could overtake the handoff that deletes a row, in 7 of 5,000 seeds, so reading a temporary row
now reads its enclosing scope. And the check for delegations took rows for permanent, so a command now carries the count of deleted rows.

One refactoring dropped a read from the record that ends a review's loan. A handoff of the branch then overtook that record, in 1 of 3,000 seeds.
