# The history checker, and what it found

The checker was written without reading the server's code, from the promises and the public API alone. An architecture
rule keeps it from importing server classes. docs/testing.md describes it and has the current results.

## Design

A general linearizability search is exponential, and Legate is not linearizable across sites anyway. Instead every
pushed commit, review title and comment body is unique, so each observed value names one write, and the final ref
history gives the version order. Each check is then a sweep over operations sorted by time.

Partitions inside a site needed a way to tell the source of a connection, although Raft members share one list of
addresses. Network namespaces need root. Each node instead gets its own hosts file, which resolves its peers to a loopback
address that only it uses, and the emulator listens there.

A restore from backup may lose writes that were newer than the backup and undelivered. Excusing those would have needed a
guess about which ones were delivered, and would have hidden real losses. Instead the checker pauses its clients until the
backlog is empty or the backup is complete, destroys the site, and resumes them during the restore.

## Bugs in Legate

| Found by | Bug | Fix |
|---|---|---|
| P5, 6 times in 51 faults | A lease grant at the primary answered 200 during the first 3 s of a silent cut. The administrator was told that Bangalore owned a scope that nobody could write. | An explicit grant waits for the new owner, or ends as outcome unknown. |
| Recovery, in 2 of 2 six-minute runs with a short Raft log | Permanent outage of a shard. When both followers needed a snapshot, each left the group to download it, the download required a confirmed leader, and no leader could be confirmed without them. | Any recovered member serves snapshots. |
| P6, 5 times in about 900,000 operations | Stock Git reported a rejection for a push that took effect. The node died after committing, libcurl silently repeated the POST because a reused connection had closed without a response, and the next node refused the repeat. The in-process client never retries, so it could not have found this. | The response begins before the push is proposed. At first the advertisement also closed its connection; now the refusal of a possible repeat is reported as unknown. |
| P4, 126 times in 3 restores | A restored site answered reads from its backup while it recovered. A branch that had been reported as final was absent. | It refuses reads until it has recovered. |
| P6, 9 times in 49 faults | After `outcome unknown`, the repeat of a merge or a project creation was refused as `site_disconnected`, although the first attempt took effect. This was a documented limit. | The repeat stays unknown until the owner answers. |
| Webhooks, once in 3,365 deliveries | A hook delivered version 9 of a branch before versions 6 to 8. Those had overtaken the backlog with the lease, and their events waited for the stream. | Events fire when a record is applied early. |
| Webhooks, with `cluster.payloadRetention=30s` | A restored site whose backup was older than that received projects as snapshots, and its hooks skipped the changes in them. | At first a documented limit. The events are now [rebuilt](webhooks-and-audit.md#events-that-arrive-in-a-snapshot). |
| New reviews refused, after 14 of 14 restores of a replica | The restore voids the replica's number blocks, and its recovery ended before new ones arrived. | A push now requests a block. Refusals remained if the link dropped within seconds of the recovery: 8 of 34 restores in the checker, whose link is down about half of the time. The primary now [grants blocks during the recovery](site-transport.md#restores). |
| The slowest request of a run that reported no violation | A request hung for 69 s on a healthy node, until a later fault killed the node. It had connected while the node restarted inside its process after a full disk, and a stopping Jetty leaks a socket that has no endpoint yet. Plain Jetty left 33 clients hanging in 300 stops. | The node closes accepted sockets itself: 0 in 300 stops. |
| Recovery, on separate machines at 250 pushes a second | After power losses, one node sent no backlog for five minutes, with the link up and no warning. All its streams waited for the send window, and nothing was in flight. A failed file transfer completed a delivery's future before its task started; `CompletableFuture.runAsync` then skips the task, which was to release the permit. | Nothing else completes that future. A stream also sends no successor of a failed delivery, which held the window until it timed out. |
| Recovery, with three sites | A keep-alive connection through the TCP load balancer stayed on a removed node, which answered 503 for three minutes while its site was healthy. | A node closes the connection after status 503. |
| An operator's command | Creating a webhook failed with 503 while its project moved to another shard. | The update follows the project. |
| The logs of two long runs | A node that copied a snapshot of a shard while a project moved into it lacked some of that project's packs. Clients got status 500 until the scrubber had repaired them from a peer. | The files are named again after the rows that refer to them. |
| An operator's command, after 28 minutes | `backup create` started again after each move of a project. Once a pass took longer than the interval between moves, it never ended. | A backup holds moves off. |
| Work during a cut | An atomic push of `bangalore/x` and a branch of the primary lent the first to the primary. When the link then dropped, Bangalore could not write its own branch. | A push of ordinary branches runs at the user's site. One at another site, or with a tag, still borrows the branch. It [returns the loan](lease-loans.md) if it is refused, so the check exempts only the names of other pushes. |
| The refusals in a run without a violation | 4 of 37 pushes that needed a redirect were refused, because the cut was not yet detected. | They are redirected too. |
| Recovery, with short retention | A restored site never recovered. It had installed a project's snapshot, and then the first chunk of a second one, which its sender abandoned. It refused every record, and the next sender saw no need for a snapshot. The first guess, a missed rewind, was wrong: the stored log state showed the chunk. | The receiver reports an incomplete snapshot, and the sender repeats it. |
| Work during a cut | A push with `-o redirect` was refused if the cut began between the probe of the link and the forwarded call. The first fix then reported a redirect for a push that had reached its requested name. | The refusal leads to a redirect, and the node reads both names before it reports one. |
| The count of answers with status 500 | A fetch failed when a repack deleted a pack that it was sending. Disposing of a `RevWalk` had closed the open packs. | They stay open until the response ends. |
| P1, after a restore | The recovery skipped projects that were deleted but not yet purged. They lost the writes after the backup, and their streams stopped. | It covers every project that holds data. |
| Recovery, in long runs | A node or a restored site needed more than three minutes. | See [catching up under load](catch-up.md). |
| The suite on two cores | A joining node hung if its seed nodes were not a quorum. | Fixed in membership discovery. |

The repeated POST is too rare for a short run to confirm the fix: with the mix changed to mostly stock Git, five minutes gave
no violation either before or after it. The evidence for the cause is that all five cases were stock Git, and that in
the two whose fault times were compared, a node died during the request.

During the second bug, `/readyz` stayed 200 on all three nodes, by design. The injector had trusted it, so it now also
requires that no replica reports a problem.

## Long runs

| Commit | Run | Operations | Faults | Violations |
|---|---|---|---|---|
| `73e964f` | 61 minutes, default cluster | 420,941 | 654 | 2, both the repeated POST, not yet fixed in that build |
| `18edd0c` | 25 minutes, five nodes per site | 210,663 | 218 | 0 |
| `18edd0c` | 3 x 15 minutes: handoff on every forward; short lease and link timers; short retention | 178,826 | 299 | 0 |
| `3997acf` | 2 x 8 minutes, the first with SSH and LFS | 47,730 | 131 | 0 |
| `3997acf` | 12 minutes on separate machines: 10 power losses (4 of a whole site), packet loss, slow disks, clock jumps, cuts | 139,313 | 27 | 0 |
| `7ca1426` | 60 minutes, default cluster, seed 70108 | 401,949 | 602 | 0 |

The checker then gained revisions, web forms, repeats, projects, search, webhooks and eight kinds of fault:

| Commit | Run | Operations | Faults | Violations |
|---|---|---|---|---|
| `12d0823` | 10 minutes on separate machines, with 5 power losses | 289,166 | 10 | 2, both the refused repeat, not yet fixed in that build |
| `25b11f6` to `90a42f3` | 6 x 7 to 12 minutes: default, three sites, five nodes, forced handoffs, only faults without a crash | 248,129 | 502 | 0 |
| `ece7cd5` | 12 minutes, short retention | 30,720 | 73 | 109 refs with webhook events that a snapshot skipped |
| `ece7cd5` | Every kind of fault, with six nodes on two cores | 18,845 | 68 | 0 |

The runs before format version 3 follow. None violated P1 to P7. The refused reviews and skipped events followed restores, and
are in the table of bugs.

| Commit | Cluster | Minutes | Operations | Faults | Other violations |
|---|---|---|---|---|---|
| `934034e` | Default | 17 | 105,867 | 221 | 0 |
| `934034e` | Short retention, frequent repacking and scrubbing; no restores | 14 | 63,868 | 135 | 0 |
| `934034e` | Only changes of members, wiped nodes and cuts | 5 | 28,913 | 51 | 0 |
| `4392862` | Six separate 6-core VMs | 14 | 736,669 | 15 | 0 |
| `4392862` | Default | 25 | 127,105 | 200 | 0 |
| `4392862` | `--nodes 5` | 18 | 59,569 | 111 | 15 refused reviews |
| `4392862` | Three sites | 18 | 63,766 | 180 | 18 refused reviews |
| `4392862` | Handoff on every forwarded push | 18 | 74,993 | 147 | 0; refused reviews were counted only in part |
| `4392862` | Short retention, frequent repacking and scrubbing | 12 | 53,563 | 113 | 29 refs with skipped events |
| `65ea1a5` | Default, 32 clients | 60 | 248,268 | 508 | 29 refused reviews |
| `65ea1a5` | Default, 48 clients | 60 | 331,010 | 403 | 22 refused reviews |
| `f035731` | Three sites | 60 | 241,039 | 569 | 66 refused reviews |

The checker then gained merge when ready, fetches into existing clones, protocol version 0, and delivery IDs across a restore:

| Commit | Run | Operations | Faults | Violations |
|---|---|---|---|---|
| `f3f6943` and soon after | 5 x 5 to 10 minutes: default, short retention with restores, three sites, disk faults | 181,027 | 419 | 0 reported; one request hung on Jetty's leaked socket |
| `f82f039` | 18 minutes, short retention with restores | 74,551 | 179 | 0 |
| `f82f039` | 14 minutes on separate machines, with 11 power losses | 949,876 | 20 | The leaked permits. The node was restarted manually, and all other checks then passed. |
| `f82f039` | Three sites, seed 110813, aborted after 4 minutes | 4,264 | 42 | The connection to a removed node |
| `f82f039` | Default, seed 110811, aborted after 37 of 60 minutes | 142,919 | 377 | 49, from a backlog of three projects that never drained |

The last run had the symptoms of the leaked permits: a connected link, no bytes sent and no retries logged. Its nodes exited
before a thread dump was taken, so the cause is not proven. With the fixes, the same faults on separate machines left no backlog,
and no request failed for lack of progress; before, at least 133 had.

The checker does not require a request to succeed during a fault. In four of these runs, none of 4,349 local
requests to surviving nodes failed during a fault of one node. That includes 1,747 around 20 planned stops, for which
requests through the load balancer were counted too.

With format 4, both one-hour runs were aborted. Neither found a violation of P1 to P7 in the final state. Faults include moves of projects.

| Minutes | Operations | Faults | Why it ended |
|---|---|---|---|
| 38 | 208,020 | 455 | The backup that never ended. A rolled-back node then also took four minutes to recover. |
| 39 | 177,388 | 463 | A node took four minutes to recover. |

Both slow nodes copied a shard's snapshot, which took up to two minutes on the saturated machine, and then needed another. The checker
keeps only 1 MiB of Raft log, which probably no longer reached back to the first. Neither the timeout nor that setting was changed;
[the nodes were](catch-up.md).

The second run also had one refused creation of `bangalore/x` during a cut. A refused atomic push at the primary had named a branch below it
six seconds earlier, so that branch was presumably still on loan.

These runs led to the faster [catch-up](catch-up.md). Their violations are in the table of bugs.

| Commit | Run | Operations | Faults | Violations |
|---|---|---|---|---|
| `ba90517` | Default, stopped after 33 minutes | 160,853 | 635 | A restored primary lacked the objects of some reviews, fixed in `b08ae61` |
| `ba90517`, `fb2212a` | 8 and 7 minutes on separate machines, with power losses | 534,512 | 186 | 0; one fetch got status 500 |
| `16e7d84`, `b08ae61`, `10c1c46` | Default, 7 to 8 minutes each | 107,746 | 416 | A refused redirect; a deleted project after a restore |
| `9aa4d07` | Three sites, 10 minutes | 37,419 | 263 | The wrongly reported redirect |
| `8ecbdda` with `9aa4d07` | Short retention with restores, 10 minutes | 33,481 | 146 | 0 |
| `8ecbdda` with `9aa4d07` | Default, aborted after 17 of 60 minutes | 74,978 | 259 | A slow restore; a write that took effect after its repeat was refused |
| `8ecbdda` with `9aa4d07` | Default, aborted after 43 of 60 minutes | 187,355 | 639 | A slow restore |

A paused node had held the first attempt of that write. This is a [limit of P6](../docs/guarantees.md), and the check now exempts it.

### The last runs on format version 4

Each local run had one 8-core VM and 33 to 38 clients. About half of its faults are moves of projects. These ran on `756f888`:

| Cluster | Minutes | Operations | Faults | Violations |
|---|---|---|---|---|
| Three sites | 20 | 68,091 | 445 | 0 |
| `--nodes 5` | 17 | 68,853 | 164 | A restore took about 197 s, above the limit of 180 s. The history was not checked. |
| Default | 20 | 93,779 | 323 | Unknown |
| Six separate 3-core VMs | 20 | 998,869 | 264 moves | Unknown |

In the last two, every node recovered and the backlog drained, but the runs were stopped before their histories were checked.
Shortly before that commit, the default cluster passed 17 minutes with 85,712 operations and 276 faults.

The last complete run on separate VMs was on `fb2212a`, and found no violation in 7 minutes and 271,506 operations. It had 190 ms and
1% packet loss between the sites, and ran `--clients 40 --push-clients 120 --think-millis 150 --projects 24`. Its faults were slow disks,
moves of projects, and power losses of each site and of both, which drop unsynced writes.

On format version 4, CI's schedule passed 17 of 17 runs on four or eight cores. It passed two of three when limited to two cores of a larger
machine; in the third, an overloaded node refused a final clone. No run has passed on a VM with only two vCPUs.

With the product code of `d4181e1`, and before it simulated moves of projects, the simulator found no violation in 100,000 seeds from 2200000,
with 9,608,931 writes. Nor did the model search, in 1,668,475 states for two sites and four operations, and 922,309 for three and three.

The default cluster's long runs on format 6 are in [the time of a rejoin](rejoin-time.md#runs).

## Faults of format 3 that the checker had missed

The release of format 3 passed the checker, although it had faults that testers, which were models, then found. The checker then gained the requests and
checks for them. The extended checker ran for six minutes against the release's nodes, with 29,369 operations and 101 faults:

| Fault of the release | Reported as |
|---|---|
| A record above the size limit stops its stream | The backlog did not drain, and three projects did not converge. `site verify` still exited with 0. |
| An extreme commit date stops a project's webhooks | 998 refs with missing events. This hid the hook that gives up after six answers of 500. |
| A refused lease change takes effect | 5 violations |
| A merge leaves its source branch at the primary | 15 leases away from the site of their name or pin |
| A deleted protection rule does not return its scopes | 67 leases that were not where their last move put them |
| A repeated upload replaces a later revision | 144 violations |
| A merge overtakes a failing status, or a ref its LFS objects | Not found, also in a second run with a throttled link |

The check for a webhook that is newer than the backup was not run on the release, whose backups are single files.

## Planted bugs

Each was compiled in a scratch directory and put ahead of the real classes. The first five ran the CI schedule once (12
clients, about 14 faults and 3,000 operations). The last ran on separate machines with three whole-site power losses.

| Planted bug | Violations | Caught by |
|---|---|---|
| No deduplication of request IDs | 21 | P1: a comment applied more than once |
| Git reads from a follower without a read index | 6 | P4: a stale read of a ref |
| A granted number block does not advance the cursor | 211 | P3: a review number issued twice; P1: lost writes, no convergence |
| No ownership check | 354 | P1: acknowledged pushes lost, no convergence; P4: a history that is not a prefix |
| No recovery guard | 70 | P1: acknowledged pushes, reviews and a merge lost; P3: IDs issued twice |
| A merge does not check the review's version (two minutes, 48 clients) | 10 | P2: a review took both a merge and a new revision |
| A site cancels merge when ready locally after it has asked for the merge (two minutes, 48 clients, only cuts) | 5 | P1: an acknowledged cancellation was lost |
| The Raft log is never synced | 523 | P1: acknowledged pushes lost; P3; P4 |

Two first attempts were not caught:

- Removing the two ownership checks on the push path changed nothing that a client could call wrong. The invariant in
  the code that applies a change refused 110 writes. All three had to go.
- Ratis's unsafe flush, which acknowledges first and syncs right afterwards, lost nothing in three whole-site power
  losses. A sync took under a millisecond there.

`SyncBeforeAcknowledgementTest` was written for the second. It passed on the real code, and caught each of five variants
in one run:

| Planted bug | Wrongly acknowledged |
|---|---|
| Ratis's unsafe flush | A small push, while two logs were blocked |
| The node that receives a pack syncs it in the background | A large push |
| Copies of files, and LFS uploads, are synced in the background | A large push, an LFS upload |
| Directories are synced in the background | A large push, an LFS upload |
| Only a file's own directory is synced, and not the entry of that directory | A large push, an LFS upload |

The test blocks syncs of the log but fails those of files. A blocked sync of a file could hold the request without an
answer, and showing that nothing arrives would need a timer.

The variants above ran on Ratis. These ran later:

| Planted bug | Caught by |
|---|---|
| A follower in Legate's own Raft acknowledges before its sync | `SyncBeforeAcknowledgementTest` |
| A copy of a push is not recognized | The history checker, 40 violations |
| The state machine throws an exception, which a client sees only as a refusal | The history checker, 321 violations |

## Bugs in the harness

- A throttled link sent a whole buffer before the next connection's turn. It acted as a cut of about 20 s, which outlasted the fault.
  Connections now take turns of 20 ms.
- The first check of notices for deleted projects could not fail: none of 128 deletions had a late push, and a build without notices passed.
  Projects were never created during a cut, and were deleted at once. The deletion now often comes later.
- Cluster ports were 20000 to 31000, below Linux's default ephemeral range. On hosts whose range starts at 16384, a
  client socket took a killed node's port and the node could not restart. That ended the first one-hour run after four
  minutes. Ports are now below 16384.
- The first run with power loss reported 46 requests that did not end, and nothing else. Each was in flight at a power
  loss: the machine sends no reset, and Java's HTTP client has no TCP keepalive. The two-minute limit is unchanged.
  Clients now connect through a balancer that probes its connections, which still exposes a live server that hangs.
- On two cores, the heartbeats of the idle shared test cluster took one core, which starved tests with their own
  cluster. It is now paused while another cluster runs.
- With six nodes on two cores, a 200 ms election timeout deposed leaders that only waited for a core, and the backlog
  scenario failed. The local cluster was given 1 s when it had more nodes than cores. That was the wrong fix: it changed
  the timing of a failing test and left an overloaded production machine exposed. Nodes now adapt their own timeout, and
  the special case is gone.
- The check that a new review needs no link first matched only one of two refusal messages, and reported a one-hour run
  with 66 refusals as clean. The counts in docs/testing.md come from the recorded histories.
- The first guess for the skipped webhook events was the jump of a hook's cursor past trimmed records. A warning added
  there never appeared in the next run: a snapshot does not move that position.
- The two-minute limit misses a hang that a later fault ends, and each node is killed about that often. Read the report's
  longest durations too.
- With `--faults` limited to `RESTORE_SITE` and cuts, the other site crashes every nine seconds while a restore waits for an empty
  backlog, and that wait can time out. Select some faults of one node as well.
- LFS over SSH had never worked in a local run. A node names itself in the LFS URL, and only the nodes could resolve that name. Each
  failure counted as an unknown outcome, which is always allowed. The requirement that local writes succeed exposed it.
- The first outage of a webhook receiver ended right after the sixth attempt. That is the one moment at which a later event may pass
  the failed one. The outage now ends with an attempt of the failed event.
- The first lease check expected every branch under a personal prefix at the site of that prefix's pin. A pin moves only the right
  to create branches, so existing branches outside a site's own scope are exempt.
- A class data archive cut a node's start from 21 to 16 s of CPU on a loaded host, in a comparison that also changed
  from first start to restart. That did not justify a training run for each build.

## Runs on format version 5

- The cost of all fixes together, from `scripts/benchmark latency --cores 3 --servers legate --warm-up 1000 --pushes 150 --link-pushes 10`
  in three alternating runs: a push's median was 61.4, 40.6 and 41.7 ms on `820cfae4`, against 50.9, 43.8 and 38.5 ms on `9f4fdfa5`.
  With the link, of ten pushes each, it was 114, 60 and 64 ms against 114, 76 and 55.
- **No run of the history checker longer than 25 minutes has passed.** Apart from two missing notices, each violation concerned
  availability or the time of a recovery;
  aborted runs had no final comparison. The runs shared the machine, at load averages of up to 450.

  | Commit | Cluster | Minutes | Operations | Faults | Violations |
  |---|---|---|---|---|---|
  | `e0b37580` | Default | 57 of 60 | 256,550 | 599 | 8: a recovery of 263 s, five failed writes, two moves that a backup held |
  | `e63c6661` | [Short retention](short-retention-checker.md) | 20, aborted | 89,513 | 261 | 1: a recovery of 197 s |
  | `e63c6661` | Three sites | 20 | 81,772 | 344 | 2, undiagnosed: a push failed while a node was rolled back, and a move did not end |
  | Before `d5ee5c08` | Five nodes | 4 | 23,188 | 39 | 0 |
  | `fcd0a4cf` | Default | 13 of 60 | 71,735 | 193 | 1: a recovery of 212 s |
  | With `7f6adde8`'s fix and more logging | Default | 14 | 83,104 | 247 | 0 |
  | `c70ce253` | Five nodes | 20, aborted | 96,370 | 171 | 27: a recovery that had not ended, and [25 requests that waited for it](bugs/call-waits-for-recovery.md) |
  | `f4312fca` | Default | 22 of 60 | 103,927 | 308 | 2: a recovery of 223 s, and a node that got SIGTERM |
  | With `22327831`'s fix | Short retention | 17, stopped unchecked | | | A recovery had not ended after 166 s |
  | `3f8ef8a9` | Default | 60 | 297,456 | 640 | 14: four recoveries of up to 374 s, five writes that failed while two nodes were separated, a move that did not end, and [two pushes without a notice](bugs/push-before-closing-gets-no-notice.md) at each site |
  | `3f8ef8a9` with more logging | Default | 25 | 114,215 | 302 | 0 |
  | `ea3c80e2` with more logging | Short retention | 20 | 60,864 | 190 | 2: a recovery of 310 s, and a large push that was unknown while a node was delayed |
  | `6331c947` | Three sites | 20 | 76,427 | 306 | 0 |
  | `69216333` | Five nodes | 10, stopped unchecked | | | |
  | `e34bc77f` | Only separated nodes and moves | 6 | 29,418 | 104 | 0 |
  | `e34bc77f` | Default | 60 | 294,590 | 707 | 2: recoveries of 376 and 472 s |
  | `e44c6e7f` | Five nodes | 20 | 98,455 | 161 | 0 |

- Testers' own checkers found no violation in 69,121 pushes under 103 faults inside a site, or in 15,774 ref updates under 58 faults
  and cuts with pruning confirmed on every node. Both ran on `827079dc`. On `fcd0a4cf`, another found none in 27,154 pushes under 56
  faults, with pruning, emulated power losses and up to seven nodes a site. All 96 final clones passed `git fsck`. On `3f8ef8a9`, so did
  117 clones after 12,322 pushes under 37 faults with short retention. On `e34bc77f`, a checker of refs found none in 29,180 operations,
  and one of all features only the repeated `created` event in 9,365. None of its atomic pushes was accepted, so that check was vacuous.
