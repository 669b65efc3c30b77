# Transport between sites

## Problem

Sites place projects on shards independently, leaders move, and the link drops silently. Records must
be pipelined, and one stuck project must not delay another.

## Options

These were compared on paper; only the last was built.

| Design | Why not |
|---|---|
| One long-lived stream per pair of shards | The shard maps differ, and one project that waits for a file blocks the stream. |
| The receiver pulls | It does not know which of 140,000 projects changed, and each pull adds half a round trip. |
| Independent unary requests, each naming the version vector that must precede it | Chosen. |

Any node accepts a request and relays it to a holder of the project, so there is no session to
rebuild after an election. The reply is the acknowledgement, and it travels in the idle direction of
the connection. Forwards, merges and lease recalls are the same request with a handler, which is why
each costs one round trip: the records travel beside the request and the reply.

## What went wrong

- **One commit per delivery.** Deliveries that overtook each other waited in turn, so a project with
  150 records a second queued at the receiver. With 50 forced handoffs a second on saturated cores,
  a handoff took 4.4 s at the median and 29 were refused at the cap. The delivery whose turn comes
  now commits its waiting successors too. The next run had a median of 0.29 s and no refusal, but it
  also turned off the optimizing compiler, so the gain of this change alone was not measured.
- **A grant into a silent cut answered 200.** The history checker found that an administrator was
  told that the replica owned a scope which nobody could write. An explicit grant now waits for the
  new owner, and otherwise reports an unknown outcome.
- **Personal branches could leave their owner.** A colleague's push to an idle `alice/x` took its
  lease, and Alice was refused in the next cut. Personal scopes are now pinned, with a pin that
  follows the user.

## Rollbacks

The plan was to stop a project whenever the handshake shows a rollback. A site that lost only its
peer's records has just one history, and stopping the catalog there would freeze every user and
permission. In that case the peer sends the records again and an alert is raised. A project stops
only when the site lost records of its own.

## One node without the link

Such a node stalled the streams of the shards that it led, and refused the forwards of its own
clients. Handing its shards over would have cured only the first, and would have fought the leader
balancer. It now relays through another node of its site. Heartbeats take the relay too, so
"connected" still means an answer from the peer, and a whole cut is noticed no later than before.
They start when direct answers are overdue, before the link times out, so the node never reports a
cut in between.

## A repeat during a cut

A forward that ended as unknown was followed by a repeat that was refused as disconnected, and then
took effect after all.

| Option | Why not |
|---|---|
| Answer 504 to every request with a key during a cut | The web pages send a key with each form, so no vote would be refused clearly or kept as a draft. |
| Store the attempt when it ends as unknown | The client may repeat earlier, or the node may crash. |
| Store the attempt before sending it | Chosen. Only a forward with an `Idempotency-Key` pays for the extra commit. |

The owner's refusal of a repeat does not settle the matter by itself: TCP may still deliver the first
attempt. So the repeat names the unanswered attempts, and the owner stores them as superseded. At
first the owner checked that only on arrival, which missed an attempt whose handler was already running. The command now
names its attempt, and the state machine checks it.

Reading the path with three sites showed three more gaps. The primary could start to relay an attempt after it was
superseded, so the entry that begins a relayed attempt is now checked in the same way. It refused a repeated merge as
disconnected although it had relayed the first attempt. And one replica's answer settled an attempt that had gone to another.

Each new entry used to scan all of the project's entries for expired ones. An index by time would have doubled the writes and
missed the stored entries. The keys are random, so the 16 entries after the new key are a fair sample.

An attempt that stalls before its own site has stored it is not covered. Only storing each refusal under its key would
cover it, and then a blocked merge could never be retried under that key.

## Restores

The history checker found that a restored site answered reads from its backup while it recovered: 126
stale reads in three restores. It now refuses them.

A site without peers cannot derive a safe incarnation. There are only 20, so neither a clock nor a
random number gives an unused one, and a counter written into the archive would miss its copies. The
operator therefore states the number of earlier restores. That is an option of `site recover`, not of
`backup restore`, because every node must restore the same bytes, and because a primary may learn only
afterwards that its last replica is gone.

A restored replica ended its recovery without review numbers. The primary granted blocks only to an incarnation that the
project's stream had announced, and that record is the last of the replica's backlog.

| Option | Why not |
|---|---|
| Stay in recovery until the grants arrive | The site would be unavailable for the whole drain of its backlog. |
| The primary writes the incarnation change | The backlog still consumes numbers of the old blocks, and would fail verification. |
| Grant blocks to a future incarnation | Chosen. They wait in `SiteState.successors`, so a grant commutes with the backlog and with the adoption. |

The grant is committed while the primary answers the digest exchange, so it adds no round trip, but the recovery receives one
more record for each project. One successor is not enough: after two restores, the backlog can hold the first adoption and
reviews from its blocks.

The same fault had a lasting form. A project created after the restore listed the replica with incarnation 0, so the
replica's first write there voided its blocks. `JoinSites` now carries the incarnations.

Two sites that were restored together, each with undelivered records, waited for each other for ever, because a recovering
site sent nothing. The simulator had always let it send. `force-recovery --accept-data-loss` left it to the operator to start a
recovery once the site was already taking writes; the node now starts it.

## Sharing a call between projects

With three nodes a site at 250 pushes a second, gRPC and the stream code were a tenth of the sender's
CPU samples and a fifth of the receiver's. Commit 74e79ec let the live deliveries to one node share a
call, and 60448a3 removed that again.

`scripts/benchmark replication --nodes 1 --cores 3 --fetches-per-push 1 --projects 100 --duration 20s
--cost-rate 350`, alternately, twice on each of two 8-core AMD EPYC virtual machines:

| | A call for each delivery | At most 100 calls a second |
|---|---|---|
| Sender's CPU for each push, connected minus cut, ms | 0.82, 1.18, 1.24, 0.50 | 1.13, 1.36, 0.98, 0.81 |
| Receiver's CPU for each push, ms | 2.68, 3.25, 3.17, 2.56 | 2.69, 2.65, 2.51, 2.58 |
| Sender's push p99 at 350 a second, ms | 37, 61, 53, 33 | 47, 50, 50, 48 |
| Lag p99 at 70 a second, ms | 117, 147, 130, 125 | 122, 119, 122, 148 |
| Forwarded minus local push, p99, ms | 224, 232, 206, 225 | 223, 224, 209, 193 |
| Merge from the replica minus at the primary, p99, ms | 204, 258, 220, 239 | 218, 269, 229, 233 |

The sender gained nothing. The receiver may have gained a tenth, which is within the noise. Each delivery
still had its own thread at both ends, and shared a Raft entry only by chance. A first version with a
fixed interval of 15 ms raised the lag's p99 to between 130 and 161 ms. Acknowledgements and trimming
already take one entry for many projects.
