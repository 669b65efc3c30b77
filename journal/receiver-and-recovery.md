# A deterministic receiver and recovery, and live overtaking

## Problem

Each delivery was a thread that waited for its predecessors, and recovery was a blocking procedure. The simulator ran copies of
both that saw every site at once. Each project had its own message and commit, and a new push waited up to 141 s for its project's backlog.

## Design

| Part | Chosen | Rejected on paper |
|---|---|---|
| `Receiver` | One for each shard and node. An event runs on the thread that brings it, under a lock. | One thread for the node: a shard that is catching up would block the others. |
| Batching | Deliveries go to the shard's leader, and those of one poll share a message. One without an answer after 250 ms is repeated alone. | A streamed reply, which the relay cannot carry. |
| Acknowledgements | `CommandBatcher` holds them for up to 100 ms in a busy shard. | Holding them always, which slows an idle site for nothing. |
| `Recovery` | Phases with one effect at a time. Its targets survive a cut. | New targets after each failure: on a flapping link, a site chased new writes. |
| Live overtaking | An index of the backlog's footprints, and one selection in flight that names the previous one. | `Dependencies.select` for each push, which reads the whole backlog. Pipelined selections: a call can deliver a prerequisite without its predecessors. |

At 70 pushes a second, batching gains almost nothing: 5,809 records took 5,677 messages. The site has 0.7 records in the 10 ms
that they may wait, spread over nine pairs of nodes. A quarter of the primary's processor time is thus out of reach at that rate.
Higher rates were not measured.

## What the simulator then found

| Fault | Seeds | Fix |
|---|---|---|
| A replica kept a target from the primary's lost incarnation, and finished without review numbers. Keeping targets had introduced this. | 4 of 3,000 | A digest names its incarnation. |
| The end of a review's loan read no lease, so the branch's release overtook it. A push then added no revision. | 1 of 3,000 | It reads both leases. |
| A delivery waited at the receiver across its sender's restore, and committed after the recovery had ended. | 2 of about 10,000 | The incarnation is checked again before each commit. |
| Both sites were restored to before an earlier restore, and issued a lost review's number again. | 1 of 300 | No site can know. The operator states the count, and the simulator does so too. |

With the index ignoring keys, 151 of 300 seeds fail.

## Not done

A commit that is already proposed when the fence arrives is not stopped. That needs a restore that is faster than a commit, and
stops the project with both histories kept. Snapshots and the files of forwarded pushes are still sent by blocking code, so the
simulator installs snapshots by itself. The model search applies records without the `Receiver`. The simulator has no objects,
catalog or lagging nodes.
