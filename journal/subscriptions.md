# Subscriptions

## Problem

Every site stored every project. An office that wanted 200 projects had to copy 8 TB, the primary kept an outbox for it in every project, and its
outage stopped protected merges everywhere. The rejoin could already admit a site project by project, but a site could leave a project only by a seal, which
ends its incarnation in all of them and makes orphans of its undelivered pushes.

## The hard part: a site meets its own past

A site that subscribes again receives the log from its start. Record 1 says that it is a writer. In a rejoin, the new incarnation tells the copy that this row is about
an earlier life. A subscribing site keeps its incarnation, so it would serve a history that is years old, refuse its own records, and write a second record 1.

| Option | Result |
|---|---|
| A new incarnation for each subscription | An incarnation is site-wide, there are 210, and each change would rejoin every project. |
| A new stream for each membership | Sequence numbers, IDs and version vectors all encode the incarnation. Each change would add a stream to every later record's dependencies. |
| Always send a snapshot | A delayed delivery of record 1 still revives an erased copy, so the site needs a tombstone anyway. |
| **A join count in the project's row, and a lower bound in the copy's tombstone** | Chosen. One comparison in `isAdmitted`. The stream simply continues. |

The first three were rejected from the source, and not built.

The bound turned out to answer two more questions. A report of it is a promise that stays true however long the message is delayed, so the primary can end a
membership on it without a round trip. And a copy that began empty is complete exactly when its own row reaches the bound, which is the check that promotion lacked.

## Who drives

The first plan put the subscribers into `ProjectSpec`, and let the primary's reconciler add and remove them. The primary cannot see whether a copy was erased. After a restore from
a backup it lists the site as a writer, and would wait forever for a closing record from a site that has nothing. So the site drives, as in a rejoin: it reports its copies, and the
primary answers with a step. The specification only names the subscribers of a new project, which thus needs no admission.

| Decision | Alternative | Reason |
|---|---|---|
| The site writes its closing record by itself | The primary asks first, as for archiving | The site learns of the change from the catalog either way. A request adds a state that cannot be withdrawn. |
| The primary always answers with "read-only" | It unsubscribes at once | A project's shard cannot read the catalog. One answer serves both modes, and a site that subscribes again meanwhile keeps its copy. |
| A non-writer is a `retired` row with a copy state | A new kind of row | Leases, numbers, closing and merges already ignore retired rows. None of them changed for this. |
| A read-only site relays whole requests | It forwards commands | LFS uploads and drafts are no forwardable commands, and a reply that overtakes a backlog makes the receiver write a record. Only a request that races with the closing record is forwarded as a command. |
| Erase once the primary has the closing record | Wait until a second site has it | The outage of a third site would block `unsubscribe`. The writes are then as safe as any of the primary's. |
| A site without patterns still joins as a writer at `site add` | Admit every new site | Existing installations and their tests keep their behavior. It leaves two paths. |

## Found while building

| Found by | Defect |
|---|---|
| Reading | The hourly comparison took an erased copy for a rollback, and would have detached the site. |
| Reading | A candidate opened an outbox to every survivor in every project, and would have sent all content to partial sites. |
| Reading | An organization's webhook would have announced a project's whole history when its site subscribed, and the site would have sent 14 days of email again. |
| Reading | A lease default for a partial site stopped its cursor at the first project that the site lacks. |
| Reading | Renaming a user would have made offices erase that user's projects. |
| Reading | A request that had chosen the local copy could read it after the erasure, and show an empty project. `ErasureGuard` refuses that read. |
| A heap profile | That guard's set was keyed by a task whose hash changes. It never matched, leaked 3 KB a request, and had no test. |
| A second reader, on a cluster | The status of a purge waited for a site that had left, and nobody could delete a purge that such a site had requested. |
| History checker, in its first full run | A relayed comment took effect, and its repeat in a cut was refused. The site now stores each key that it relays. |
| Simulator, 3 of 760 seeds | A rejoin opened its outbox, and then the site got its first patterns. Nothing closed that outbox. |
| Simulator, 3 of 1,500 seeds | A site that was admitted by a snapshot has no outbox until its first write, so it seemed to have a backlog, and never left. |

Wrong guess: that a leaving site's requests to merge when ready could stay in effect, because a closing record loses no cancellation. The requesting site also carries
them out, so they stayed visible and never merged. The closing record now cancels them with a notice.

## Promotion of an incomplete site

A wiped site that had received the catalog could be promoted, and its remaining projects were then empty. The difficulty is not to refuse too much: a project that was created a second before
the primary's loss is missing too, and must not block the promotion. `MissingProjects` therefore compares the catalog version that created a project with the one from which the site
has followed it. `--allow-missing-projects` exists because an installation without a backup would otherwise have no primary.

## Pending webhook events

An erasure deleted the site's delivery queues, so a receiver that was restarting lost its last events.

| Option | Result |
|---|---|
| Pass the queue to the primary | The primary would need the hook's secret, which no other site may have. |
| Wait until every delivery has ended | An active project always has a delivery under three days old, so one abandoned hook would keep the copy forever. |
| Wait for the events before the closing record | A read-only site has no such record, so it needs a stored position for each hook. |
| **Wait while a queue has work, unless its oldest delivery is an hour old** | Chosen. It stores nothing. The site is read-only meanwhile, so no merge waits. The other three were not built. |

A rejoin does not wait, because a site delivers nothing until that has ended.

## History checker runs

The criterion is a 20-minute run with five sites and changing subscriptions. **It is not met.** [Later runs](final-checker-runs.md) have their own entry. These first ones had five one-node sites on four saturated cores.

| Run | Operations | Changes of subscription | Result |
|---|---|---|---|
| 2 minutes, link faults and moves | 6,340 | 12 | One violation, the refused repeat above. |
| With site faults | | | Aborted twice: by a defect of the checker, and by the hanging rejoin below. |
| 20 minutes, 13 kinds of fault | 30,137 | 67 | No verdict: it was stopped in the first pass of `LeaseCheck`. The backlog had drained, and `site verify` had passed at every site. |
| 6 minutes, 3 failovers and 3 switchovers | 14,424 | 29 | Stopped while `LeaseCheck` kept failing, on [branches that a switchover had taken](bugs/absent-site-leases.md). |

The checker printed its violations only at its end, so nothing is known about lost writes in the last two. It now prints each phase, and what a waiting check sees.

The hanging rejoin does not depend on subscriptions. A sealed site had just restarted, and detached its new incarnation 127 ms after `site rejoin` had begun it. By the log and the source, it had read a third site's
report of the seal before the rejoin, and stored its conclusion afterwards. That write now depends on the incarnation that the report described. A unit test covers the conditional write; the race itself was not reproduced.
