# Webhooks and the audit log read the project log

Both must see every write, survive crashes, and add nothing to a push. Each project already has a durable log of
applied records, so both are readers of it. The alternatives below were reasoned about, not built or measured.

## Where a hook lives

A hook in the catalog would be visible at all sites, but could not be created during a cut, and its secret would
travel to sites that never use it. Hooks are site-local instead. The cost is that Frankfurt does not list
Bangalore's hooks, and that hook changes are missing from the audit log.

## A cursor and a queue

A cursor alone would do: render a record, send it, advance. But a pull request payload contains current state, so a
retry an hour later would have a different body under the same delivery ID, and there would be nothing to show in a
delivery log. So one worker renders payloads into a replicated queue and moves the cursor in the same
compare-and-set, and another sends. That costs up to two Raft entries for each delivery. Past 1,000 pending
deliveries the cursor stops, and events wait in the log for free.

A new hook first started at the first record whose time was not before its creation, because an organization's hook
cannot store a position in thousands of projects, future ones included. A creating node with a fast clock could then
skip a push. Project hooks now store their position at creation. Organization hooks
[followed later](approvals-and-credentials.md#where-a-hook-starts).

Order is strict, so a payload that makes the receiver answer 500 would block its queue. It gets six attempts, while
signs of an outage are retried for three days.

## Flagging writes by revoked users

A record names the catalog version that authorized it. Evaluating permissions again at the primary would need the
catalog's history, and the record does not say which credential was used. An index of revocations by user or team and
version answers with a range read for each, and errs towards flagging. It does not cover a reduction of an
organization's base permission, or a project that became private.

## What real clients found

Octokit's calls all worked on the first run, but validation against GitHub's description failed on four routes. A
user with one extra field matches neither of GitHub's two user schemas unless it has all six private counters and
flags, and search results need a `score`. Sending 633 requests with malformed values caused no 500, but a hook with port
99999 was accepted, and a default branch named after a site left a half-created project. Both are now refused.

## Events that arrive in a snapshot

The history checker found that a site restored from a backup older than `cluster.payloadRetention` skipped events. Its
projects arrive as snapshots, which add no log entries, so a cursor that is only a log position sees nothing.

| Option | Judgment |
|---|---|
| One "rescan" event | Jenkins and review bots ignore an event that GitHub does not have. |
| Send the peer's records with the snapshot | Exact, but the peer also trims records, and the snapshot protocol would change. |
| Store each snapshot's range when it is installed | Changes the state machine, and misses a hook that falls behind the trimmed log. |
| A version vector in the cursor (chosen) | Any record that the cursor lacks and the log does not offer next is a gap, whatever its cause. |

Only the last was built. Ref histories, timelines, comments and statuses all name their record, so the changes beyond the
vector can be grouped into records again. Ref histories have no logical time, and clocks may be hours apart, so the order is
topological: by stream, by ref version and by timeline. A pass holds 10,000 records of each stream and scans the project once.

Delivery IDs were random, so even a restore from the log repeated events under new IDs. They now derive from the hook and the
event.

Reading this path found three more faults. A recovering site sent events while it still refused fetches. The marker of a record
that overtook a backlog could match another record after a restore reused its sequence number. And a snapshot left the site's own
requests to merge when ready out of their index, so they never ran.

`history.CheckHistory --minutes 5 --clients 16 --faults RESTORE_SITE --set cluster.payloadRetention=2s --seed 4102` on `98a176f` had
4 restores, 14 snapshots, 768 deliveries and no violation. A first run with a retention of 30 s proved nothing: its 6 restores
caused no snapshot.
