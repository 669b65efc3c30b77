# Switchover, and short numbers after a promotion

## Problem

The only way to move the primary role was a promotion. It seals the former primary, loses its last writes until a rejoin, uses up one of 210 incarnations, and
gives every project nine-digit or eight-digit review numbers for good. Nobody would do that for maintenance, so nobody would rehearse it either.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| The mechanism | A promotion in which the former primary survives; or a record of the former primary | The record. A promotion needs a fence and a collection in each project, and a new stream that then stays in every version vector. A thousand handovers leave two streams and numbers below 100 (`HandoverTest`). |
| The catalog version | It was the primary's sequence number, which goes back when the role moves to a site with a shorter stream. A new stream; or an offset | An offset, which the [first design](failover.md) had avoided. The Handover's version minus the target's position in its dependencies gives the same offset at every site, although the target writes settings concurrently. Six places had used a sequence number as a version. |
| Links while projects have different primaries | Switch the star at once, and hand a project over whenever a request needs it; or keep the former primary's links until the end | Keep them. With one star, a third site's call in progress at the former primary would wait for records that no stream delivers, and a cut between the two sites would leave every remaining project without its replicas. |
| How does a third site learn of it? The former primary no longer sends to it, and it does not yet accept the new one. | A record that announces the switchover first; the term in each request; or heartbeats | Heartbeats, which already carry the term. Requests in between get UNAVAILABLE and are repeated. |
| Who routes a forward? | The site's primary, as before; or the project's | The project's, which the refusal now names. The stored attempt already named the project's primary, so a cancellation would have gone to the wrong site. |
| The former primary's branches | Let them follow the role, as their rows say; rewrite the rows when the record is applied; or list them in the record | List them. Following the role would forward all pushes of that office. A rewrite on application does not commute with a release in flight, which also names the role. It costs one change for each branch, at a site's first handover only. |
| Who drives? | The former primary; or the target | The target. Its request is the round trip that must precede giving anything away, and it knows when it has all projects. |
| A survivor that is still some projects' primary during a promotion | Seal it; or suspend its writes between fence and Promote | Suspend. A seal would force a healthy site through a rejoin. |
| Webhooks and backups | Move with the role; or stay | Stay. They were never the primary's: a hook points at a site's own CI. |

## Short numbers after a promotion

A promoted site cannot know how many numbers the lost primary issued, so it takes a span of its own.

| Option | Result |
|---|---|
| The primary issues only below a ceiling that all replicas have acknowledged, and a promoted site continues there | Short at once, even if the primary is destroyed. But two competing promotions continue at the same ceiling, and a primary that has retired a replica must either pass that replica's ceiling or go to long numbers for ever. Not built. |
| Reserve a block for each replica's promotion | The primary's own numbers jump over it, and the block ends. Not built. |
| The former primary returns its cursor when it rejoins | Chosen. It is exact, and needs no rule in normal operation. |

Only one copy may ever return a cursor. The site must have had current disks until it was sealed, must be the primary in its own copy, and its witness must give it the very next
incarnation, which excludes that a snapshot of those disks has rejoined before. A primary whose disks are lost leaves the numbers long. For that case a promotion of the
serving primary gives a new span with no loss. The 1,890 spans are now shared by all 32 sites, 118 each for the first nine and 36 for the others, where the first nine had 210 and the others none.

## Trimming

A replica trimmed what the primary had acknowledged, so after the primary's loss two survivors could each need the other's snapshot. The vector that all sites have could travel
in acknowledgements or records, but an idle project sends neither, and its last records would stay for ever. The replica therefore asks for it when records expire, for 256 projects a
request, and passes it in the trim command. Nothing is stored, and in a cut nothing is trimmed. Two sites need no request.

## What failed

- **Merges starved.** A merge that had reached the former primary just before its Handover kept building there and forwarding its compare-and-set, which always lost against
  the new primary's own merges, until its 15 s were over. The first run with stock clients found it. The executor now refuses if it does not own the target, and the caller plans again.
- A record with only number changes that was applied early kept its marker for ever, so the sites' tables differed. The bug is older than switchovers, and 3 of 600 seeds found it.
- A site that had been told to rejoin, and whose seal was lost, learned the next primary's term from a heartbeat. The repeated command then took it for rejoining that primary,
  while it kept calling the former one. Two of 400 seeds.
- Reading found three more before any run: a third site's new outbox assumed that the new primary had all of its records; the merge queue's index of projects was written only at the site
  that was the primary when an entry was applied, which also affected promotions; and a project's closing is read from its primary's row, so it would have reopened at the Handover.
- **A healthy new primary detached itself**, in a history checker run with three sites and flapping links. A replica that lacked a project's Handover redirected its outbox, and copied
  the former primary's acknowledged vector. That vector included records written after the Handover, which the new primary lacked, so the handshake took them as proof of a rollback.
  The vector is now intersected with the replica's own. A change of subscription in the same second was suspected first, but the project's log had no such record. The simulator runs no handshake
  against outboxes, so its random seeds could not find this.
- A wrong guess: I expected that only a project's primary may deliver another site's records. A target that lags by one handover can deliver its own to an earlier primary (6 of 2,000
  seeds). That is safe, because only a promotion can seal the catalog's primary, and it collects them. The simulator's check now exempts that case.

## Assumed positions are no evidence

Intersecting the vectors removed one source of records that the new primary lacks, and left two. Both fail in `SwitchoverSimulationTest` without the fix, and neither was seen on processes:

- A replica that is two handovers behind gets a record from the latest primary, and redirects its outbox to the one before.
- The former primary's stream reads on in the log, so a replica can get the Handover before the new primary does. One switchover suffices, and the handshake runs just then, because the link is new.

The cause is the same: one vector held both what the peer had acknowledged and what it was assumed to have.

| Option | Result |
|---|---|
| Start the outbox lower | The replica would send other sites' records, or a snapshot if it has trimmed them. |
| Let a replica's digest speak only for its own stream | It still assumes its own records, and a third site's lost records would go unnoticed for good. |
| **Store the assumed vector beside the outbox** | A digest omits each stream that has not advanced beyond it. The first acknowledgement that covers it deletes it. |

## First runs of `scripts/benchmark site-roles`

Each is one run on a saturated 32-core machine. [Later runs](site-roles-under-load.md) replace them.

| Run | Result |
|---|---|
| 306 projects, 2 pushes a second | Two switchovers took 3.8 and 4.9 s, and the slowest push 1.1 s. A rejoin of 10 MB took 20 s, which is undiagnosed. |
| 14,000 projects at peak load | It reached its limit of 720 s without figures, so a slow or stuck rejoin is not excluded. |
| A promotion with 140,000 projects | The last project merged after 1.8 s, and all were promoted after 60 s. No push failed, but one took 4.0 s. |
