# Checking the protocol without a cluster

## Problem

The lease rules fail in interleavings of four or five steps at two or three sites, which a cluster
test meets by luck at best.

## Options

A Spin model searches deeper, but checks a transcription that can drift from the code, and would
not have had the outbox counters or the review matching where the real bugs were. We search the
real `ShardStateMachine` instead, at about 0.3 ms of CPU a state, and use a seeded simulator for
depth. The two share their sites, ledger and checks.

Neither runs the threads of `legate-federation`: sending, forwarding and recovery are restated in a
few dozen lines. The history checker covers the real ones.

## Model search

Operations: push, delete and forward-with-handoff of `a` and `a/b`; grant, recall and release of
three nested scopes; protect; open a review; reserve numbers; restore a site. Every state is also
checked against redelivery of every record and a retry of every forward at every site.

| Sites | Operations | States | CPU |
|---|---|---|---|
| 2 | 3 | 13,809 | seconds |
| 2 | 4 | 272,398 | 3 min |
| 2 | 5 | 5,342,743 | 26 min |
| 3 | 3 | 181,009 | 3 min |

No violation remains. Hash chains make a state depend on its path, so few states merge, and each
operation multiplies the count by 20. We did not abstract the hashes away, because the abstraction
would need its own argument for soundness.

## Simulator

100,000 seeds of 1,000 steps: 6,601,744 committed writes, no violation, 59 CPU minutes.

The first workload committed only 31 writes a seed, because projects were closed too often and most
forwards died on the network. At 65 writes a seed it found a new failure in 6 of 3,000 seeds: one
`refs/for/` push took effect twice. Its forward got no answer; meanwhile the sending site gained its
own review with the same `Change-Id`, so the retry matched that one and never left the site. The
request ID protects a retry only where the evaluating site changes through a handoff. The rule is
now that a forward in doubt is retried only at the same site. The real router already did so; the
simulator's had been more liberal.

After [order per ref](order-per-ref.md) was added, the 100,000 seeds ran again: 6,150,733 writes, no
violation. So did the search, with 349,887 states for two sites and four operations, and 215,455 for
three sites and three. The search with five operations was not repeated.

Half of the requests now supersede their unanswered attempts, whose handlers run some steps after their
arrival, and a restored replica receives its numbers before it recovers. 20,000 seeds gave 1,206,983 writes
and no violation; the search gave none in 460,484 and 347,614 states. Without the state machine's check for a
superseded attempt, the 300 seeds of CI report a P6 violation.

Seed 1131695, one of 100,000 new ones, broke P5. A protection rule reached the replica early, without the earlier lease row
of its scope. The primary was restored, got only the rule back, and then granted `refs/heads` with the protected names in
it. We had assumed that a rule and its row share a record, which holds only if the row is new. A rule now depends on its scope.

Seeds 2122599, 2211174 and 2281713 stopped a project's stream. The replica was destroyed while it returned records to a recovering
primary. The primary ended its recovery with the restored replica's digest, reused a sequence number, and then received the old record
in a late delivery. A recovering replica now withholds its digest until the primary knows its new incarnation.

The outbox bugs that it found are in [one-log-per-project.md](one-log-per-project.md).

## Pinned seeds do not last

Each change of the simulator's draws gives a seed another history. With each fix reverted alone, all six pinned seeds were run:

| Reverted fix | Pinned seeds | Seeds that failed | Directed test, which fails too |
|---|---|---|---|
| A queue branch needs its delegation's claim | 458, 1867 | None | `DelegationsTest.queueBranchNeedsItsClaimEvenWithoutAQueue` |
| A merge reads the name that its source claims | 4187 | 4187 | `DependenciesTest.mergeDependsOnTheBranchThatHasTheNameWhichItsSourceClaims` |
| A candidate refuses a snapshot that lacks its records | 6 | 6 | `FailoverTest.candidateRefusesASurvivorsSnapshotThatLacksItsRecords` |
| A site of a competing history rejoins a later term | 76 | None | `RejoinServiceTest` |
| A project's later fence cancels a promotion | 297 | None | Only its condition: `FailoverTest.laterFenceOfAProjectSupersedesTheTermOfItsCatalog`. The driver's use of it has no test. |
| Two candidates with one incarnation | | None | `FailoverTest.candidateWithTheIncarnationOfACompletedPromotionIsRefused` |

So no seed is pinned any more: a bug that the simulator finds gets a directed test. Of the eight seeds that went earlier, 1131695 has
`DependenciesTest.sendsProtectionRuleWithItsLeaseRowBeforeAnyCall`. The others concerned the former recovery, whose reuse of streams and numbers
incarnations exclude.

## Planted bugs

Each was compiled into a scratch copy, then run against 300 seeds and the search with two sites and
three operations, which is what CI runs.

| Bug | Seeds that fail | Search | First report |
|---|---|---|---|
| No deduplication of request IDs | 36 | caught | P1, took effect twice |
| Wrong lease row chosen as the owner | 187 | caught | lease set by a site that does not own it |
| Creation ignores other sites' rows below | 17 | caught | P2, both ref and directory |
| Protection without owning the names | 91 | caught | P5, replica owns a protected name |
| Restored replica keeps its blocks | 10 | caught | P3, number issued twice |
| Restored primary keeps its cursor | 16 | caught | P3, number issued twice |
| A grant ignores the incarnation | 2 | caught | stream fault |
| No check of a record's dependencies | 8 | missed (delivers in order) | stream fault |
| Trimming passes unacknowledged records | 84 | missed (does not trim) | backlog never drains |
| A new branch gets no row of its own | 0, then 300 | missed, then caught | no lease row |

The last one passed both checkers at first: a branch that moves silently still has exactly one
owner. It now has a check of its own.
