# One log per project, and the outbox as a view of it

## Problem

A record must be sent from a replica to the primary, relayed by the primary to other replicas, sent
back to its own origin after a restore, and read in order by webhooks, search and the audit log.

## Options

| Option | Cost |
|---|---|
| One queue per peer, filled at commit | The primary stores each record once per replica. Recovery after a restore and the local readers each need another mechanism. |
| One stream per origin, merged when read | One write per record, but every reader merges, and a cursor is a vector. |
| One log in order of application, indexed by (origin, sequence) | Two writes per record. Every transfer is "the entries that your version vector does not cover". |

We built the third only; the others were rejected on paper. The catalog is project 0, so it needed
no replication code of its own.

A command is all-or-nothing. Git's non-atomic push is split by owner above the state machine. The
first sketch had per-ref results inside it, which would have made forwarding handle a command that
is half accepted here and half owed to another site.

The handoff decision is in the state machine, not in a background loop: a ref stores the sites of
its last eight writes, and the lease row is part of the forwarded push's own record. Nothing is lost
in a leader change, and a handoff costs no round trip.

## What went wrong

The outbox counters are incremental, so that an acknowledgement costs the same behind a backlog of
25,000. The first simulator run failed 272 of 3,000 seeds on them, for two reasons:

- Receiving record *n* from a peer marked everything up to *n* as acknowledged without subtracting
  what had been counted as pending. That only happens after a restore has rewound the peer.
- Trimming removed old index entries that a newly joined site still counted.

Both left a backlog that never reached zero. No record was lost.

We first believed that a restored site only has to recover its own stream. With three sites it must
cover each peer's whole vector: otherwise a record of replica B that only replica A still holds is
invisible to B's own recovery, and B reuses its sequence number.

A number grant can cross a restore on the link. The replica would keep a block that the primary
considers discarded, and the primary would then stop the stream at its first use. A grant now names
the incarnation that it is for.
