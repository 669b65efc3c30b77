# One request table

## The problem

Five mechanisms besides the Raft sessions handled repeats: an index of request IDs, string keys for site-local writes, string keys
for unanswered and superseded attempts, a last refused push for each user, and a search of the ref's history. The faults lay between them:

- The history search ran only if `X-First-Request` was 1. HAProxy 2.8 negotiates HTTP/2, where the example always set 0, so Git's
  repeat recreated a deleted branch.
- Any advertisement by the user readmitted a refused push, and with it a delayed copy.
- Unanswered attempts were cleared by request ID but checked by content, so one lost reply made refusals unknown for 30 days.
- A repeated upload added its commit as a new revision on top of a colleague's.

## Telling a copy from a new push

A delayed copy and a second run of the same command are the same bytes. No rule on the server can accept one and refuse the other,
unless the advertisement gives Git something that it sends back.

| Option | Result |
|---|---|
| A header from the proxy | It marks Git's repeat, but not the delayed first copy, and each proxy gets it wrong in its own way. |
| Readmit the content after the user's next advertisement | Wrong whenever the user keeps pushing while a node is frozen. |
| Refuse equal content for some minutes | A user could not push again after a cut, or recreate a branch. |
| A cookie, `session-id`, or the nonce of `push-cert` | Git sends them only if the user configures it. |
| Redirect every advertisement to a URL with a nonce | Exact, but each push prints a warning and takes one more round trip. |
| Redirect only while an equal push is possible | Built, and wrong; see below. |
| Encode a counter in the optional capabilities that Git echoes | Chosen. It costs nothing, but has only two bits. |

The conditional redirect passed every test with credentials in the URL, and failed the one with a credential helper. Git adopts a
redirected URL only from its first request, which is anonymous, so the server cannot yet know whether that user needs one.

The counter is the user's generation in the project, and advances only when an equal push becomes possible. The bits are
`agent` and `object-format`. `report-status-v2` would be a third, but redirected pushes need it in every advertisement.

An equal push is possible after a refusal, or once the ref is back at the push's old ID. To notice the second without a scan, each
push leaves a row under (ref, old ID), and each ref change looks up (ref, new ID). An upload has no old ID, so it leaves the row
under its reviews.

Rows hold until a command deletes them, in the order of expiry. Comparing expiry times with a clock would let two nodes disagree,
and a new push could then be acknowledged as a copy without taking effect.

## One attempt at a time

A repeat used to name the attempts that it superseded, and the owner evaluated it in the same call. That saved a round trip after a
lost reply, but only a forward to the same site could clear an attempt, and two copies of a push, which have different request
IDs, could both apply at the owner around a revert. A repeat now cancels the one outstanding attempt, receives the callee's records,
and starts again at its own site. The commit that applies a record ends its attempt, which saves every forwarded push a commit.

## One key at two sites

Two sites in a cut cannot know each other's keys. Hiding one of two acknowledged comments afterwards would invalidate an ID that a
client holds, and its replies. A key therefore holds for one site.

## What the simulator finds

`RepeatSimulation` sends every push several times over a few refs and commits. It found no violation in 4,000 seeds. It cannot run the
old mechanisms, which lived outside the state machine, so we planted their faults in the new code:

| Planted fault | Failing seeds of 200 |
|---|---|
| An upload adds an earlier revision's commit again | 200 |
| An answered attempt is never cleared | 192 |
| A copy of an applied push is evaluated again | 175 |
| A refusal does not stop the other copies | 151 |
| A revert does not end the generation | 38 |
| The callee ignores a cancellation | 1 |

## The HAProxy example

`HaproxyTest` runs the shipped file. With HAProxy 3.4.0 it answered every request with 503: since 3.3, HAProxy sends the request's `Host` as
SNI and verifies the node's certificate against that. The example now sets `no-sni-auto`, and passes with 2.6.12 and 3.4.0.

To leave a frozen node, the example must close its connections, but not those of a node that only drains.

| Option | Result |
|---|---|
| `on-marked-down shutdown-sessions` on the `/readyz` check | It would end the requests of a draining node. |
| A short `timeout server` | A large push or a forward is silent for longer. |
| A TCP relay for each node, which checks `/healthz` | Chosen. The HTTP proxy sees an empty response and repeats the request. It costs a loopback hop. |

A node used to begin its response before it proposed a push, so that no proxy would repeat it. It now does so only for clients whose copies it cannot recognize.

## The forwarded push

These counts come from the code, for stock Git over HTTP. They leave out the batched acknowledgement of the stream.

| | Before | Now |
|---|---|---|
| Commits | 5: evaluate, store the attempt, the owner's command, apply its record, end the attempt | 3: evaluate and store, the owner's command, apply and end |
| Read barriers | 4 | 1, for the advertisement. A node that lags behind its own commit takes one more at each site. |

The metrics `legate_cluster_batch_commands_sum` and `legate_cluster_read_seconds_count` agree. Over 150 consecutive pushes of stock Git between
two one-node sites without link delay, less an idle period of the same length, 0.1.0 took 5.29 commands and 3.98 barriers for a push.
Now it is 3.34 and 1.27. The fractions are at the primary and shrink as the rate grows: acknowledgements, and probably the audit checker.

The first commit makes the attempt durable before it is sent (P6), the second is the write (P1), and the third lets the user read it (P4).
None can go. Without the first, a copy of the push could be refused in a cut while the original applies at the owner. A client that
never repeats could replace it with a read barrier, which saves one sync but no round trip inside the site, so there is no such path.

`RoutingLoop` is the only loop that repeats a forward. `OutgoingCall` sends once and reports `NOT_EXECUTED` or `REPLY_LOST`, and `Routing`
decides. While `OutgoingCall` had its own loop, any refusal after a lost reply was an unknown outcome, because only `Routing` can cancel an
attempt. Three other repetitions remain, none of which resends a forward: `PushOperation` splits a push with several owners,
`DelegationGuard` waits for a moving prefix, and the Raft client follows a new leader.
