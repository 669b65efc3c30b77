# Open problems

"Read" marks what was seen in the source and not run. The [README](../README.md#known-issues) describes the open bugs. All were found by
models. Each `bug-*.md` file here gives one bug's state.

## Open in format version 5

### With a test that is expected to fail

A fix was tried and failed, or the bug's file argues that none exists:

- [A site that is rolled back during a cut reuses numbers](bugs/rollback-reuses-numbers.md), and so does
  [an exact restore count after an excessive one](bugs/true-restore-count-reuses-ids.md)
- [A restore loses an undelivered queued vote](bugs/restore-loses-drafts.md)
- [A restored replica serves a history that it had discarded](bugs/restore-revives-discarded-history.md); two attempts failed
- [A retired site counts as a restored primary's peer](bugs/recovery-from-retired-site.md) if no other site has the retirement
- [Old nodes that reach nobody serve beside the restored site](bugs/old-nodes-serve-after-restore.md)
- [A peer refuses a restored node whose name was once removed](bugs/peer-refuses-restored-node.md) until it restarts; a fix was undone
- [A survivor that knows no other survivor plans a forced recovery alone](bugs/survivors-plan-alone.md)
- [An approval counts as a contributor's for code that the review lacks](bugs/approval-of-former-contributor.md); a fix was unsafe
- [Inexact upgrades](bugs/inexact-upgrade.md)
- [Two equal creations are both acknowledged, and a late copy of a push applies](bugs/push-copies.md)
- [An equal push that is run again can fail once](bugs/reruns-never-succeed.md)
- [Wrong clocks at most nodes can hide an audit flag](bugs/fast-clock-drops-events.md)
- [The boundary of a shallow fetch can differ from Git's](bugs/shallow-boundary-differs.md)
- [An isolated node passes `/readyz` for 1.5 s](bugs/faulty-node-stays-ready.md)

The remainder of a partial fix:

- [A review with several merge bases shows files that its target has](bugs/squashed-parent-with-two-bases.md), and loses approvals
- [A restore brings back a suspension that format 3 ended](bugs/restore-loses-legacy-settings.md)
- [A restored hook that format 4 activated restarts by its time](bugs/restored-hook-skips-events.md)
- [A stale survivor report from a fast clock passes in a new directory](bugs/stale-survivor-reports.md)
- [A purge can empty a review that merged before the upgrade](bugs/pruning-changes-reviews.md)
- [`/commits/SHA/pulls` can miss a review](bugs/commit-pulls-misses-review.md) if a commit and 1,000 ancestors are dated a week ahead
- Archives leave [some keywords](bugs/archive-has-ignored-files.md) and [encodings](bugs/archive-encoding-differs.md) unconverted
- [Blame differs from Git's](bugs/blame-misses-rename.md) in very large files
- [The hook adds no Change-Id to a message of only `#` lines](bugs/change-id-is-not-read.md)
- [A release's `draft: false` can lose to an earlier edit](bugs/release-edit-lost.md)
- [A proxied body above 256 MiB gets no second attempt](bugs/proxied-write-fails.md)

No fix was tried:

- [A removed node can stop the live primary](bugs/removed-node-stops-primary.md) after a forced recovery on its disk
- [A branch's deletion can corrupt a clone that protocol 0 is deepening](bugs/deepen-races-with-deletion.md), as with Git's own server
- [A draft that is published again during a cut sends two `created` events](bugs/republished-draft-sends-two-events.md)
- [`recover-admin` fails after the 21st restore](bugs/recover-admin-beyond-restore-limit.md)
- [`gh release upload --clobber` fails for a name with a space](bugs/asset-name-keeps-spaces.md)
- [A restored primary stays unavailable while a lagging third site keeps writing](bugs/third-site-delays-restore.md)
- [A purge stays pending at a site that has a revision which its owner lost](bugs/prune-drops-live-refs.md)
- [Replacing a catalog discards the primary's lost edits of webhooks](bugs/catalog-stays-stopped.md)
- Two regressions, kept because the bugs that their fixes ended were worse:
  [a refused forwarded push waits for an unrelated pack](bugs/forward-result-times-out.md), and
  [a restored, reactivated hook gets an event from while it was inactive](bugs/reactivated-hook-skips-events.md)

### Without a test

- Under repeated cuts, [a recovery can exceed three minutes](bugs/recovery-exceeds-timeout.md).
  [A large push timed out](bugs/large-push-times-out.md).
- [A suggestion can apply twice](bugs/suggestion-applies-twice.md) after a reply has reopened its thread.
- With a retention of 1 s, [a restored hook got no events](bugs/restored-hook-skips-events.md) directly after the recovery.
- [An amended tip drops moved lines](bugs/upload-drops-moved-change.md) that a colleague wholly rewrote, or whose file was renamed.
- With a [lost revision](bugs/snapshot-meets-lost-revision.md), `git clone --mirror` fails. A snapshot omits the unreachable commits of a
  ref's history that only the sending node lacks (read).
- [A branch with an added site's name](bugs/site-name-branch-hangs-push.md) keeps its project from using that site's prefix.
- [`site verify` refuses a token that a rolled-back primary lost](bugs/read-after-revocation.md).
- The first update of a project with another default branch than `main` [repeats a backup's pass](bugs/deletions-prolong-backup.md).
- [A snapshot's pack of commits and trees can start again](bugs/snapshot-restarts.md) after an election.
  A recovery [skips an LFS object](bugs/lost-lfs-object-blocks-copies.md) that only a stopped node of its peer has (read).
- [Grants that an omitted groups claim kept in format 4](bugs/omitted-claim-keeps-grants.md) stay if the log has trimmed the departure.
- [A repeated change of the default branch](bugs/unchanged-write-applies-later.md) can be refused although its rule stays (read).
- [A relayed push](bugs/relayed-push-times-out.md) sees no progress of records that overtake the backlog (read).
- A site administrator's write that gets no memory [is unknown](bugs/memory-refusal-unknown.md) (read).
- [Blame differed from Git's](bugs/blame-misses-rename.md) in 4 of 59,662 compared lines after merges (undiagnosed).

### Leads

- [A hook keeps firing after its creator loses access](bugs/hook-outlives-creator.md), as the manual says.
- Read: the message of a dismissal is dropped, any new revision clears the blocker of a lost base, a hook's activation takes the
  node's uncapped clock, and a lagging second replica could repeat a withdrawn purge.
- Seen: `gh repo create`, `gh repo archive` and `gh pr revert` fail on missing mutations. After a restore, replaying events for purged
  commits logs `Consumer failed`.
- Seen once: the server ignores a Change-Id above a scissors line that has text after it. Two moves of projects with a damaged LFS object
  took over 12 s. With one node paused, purges took 9 s instead of 0.6 s. At a round trip of 1.2 s, reconnecting took 22 s.
- Seen once, with sites on different versions: an atomic push took 46 s to end as unknown, and revoking all of a user's tokens at the
  upgraded replica answered 422.
- Seen once: a purge was still `pending` after 45 s under load.
- Seen once, and not in a second run: a primary that was restored from before a third site joined was not ready after 90 s.
- Seen once: a reused project ID logged an internal error.
- The handshake at a site's start took 6.4 s for 3,000 projects, and its pages are sequential. Requests get 503 after 20 s.
- Not tested: a forced recovery of seven nodes, the faults of twelve alerts, project snapshots with large records, and a proxied write
  whose first attempt is forced to commit.

### Checks

- [A node exited once during the fault test](bugs/node-exited-during-fault-test.md). Undiagnosed.
- Seen in three runs with a retention of 12 s, at a load average near 200: a recovery took 52 and 107 s, and one had not ended after 95 s,
  while the link was cut every 15 s or so. [Three possible causes](bugs/snapshot-restarts.md) are fixed.
- With 120 readers of a 7 MiB file on a 160 MiB heap, a busy machine refused six after `git.queueTimeout`. `NodeLifecycleTest` therefore
  requires success only of 24, and of 120 that none is refused earlier.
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
- Many tests of the fixes for restores, clients and merge rules were written with their fixes, and never seen to fail.
- A test that a second reader found weaker: `SimulatedPush.isMistakenFor`
  accepts [a rerun that fails once](bugs/reruns-never-succeed.md).
- Narrower than in format 4: a stacked branch whose parent was squashed does not merge as in Git, a node deletes nothing for one
  retention after it is added, upgraded or restored, a restore's rehearsal can stop the live site, and a forced recovery needs every survivor's report.
- A stream now continues without an LFS object that every node of its sender has lost, which narrows the promise that objects arrive first.
- `OverloadTest` has no check of `RetainedGrants`, which reads only the catalog's log. The test of a branch that overtakes `main` now has
  one node a site. A second reader found both as strict, and `ReplacedSiteTest` weaker after a fix was undone.
- Since search covers all comments, no test expects `incomplete_results` to be true. No test restores a backup
  whose only hook format 3 had deleted.
- The cluster test of a refused atomic push has no cut.
- Other statements became narrower: the bound on a request excludes its wait for memory, a rollback is detected only through a peer that
  has a lost write, `status_missed` omits merges that arrive in a snapshot, a delegation precedes a pin during a cut, and
  the bound on a proxied write starts again once if its node fails.
- One promise became weaker, which is not a fix: copies of a push shared one outcome, and now a copy whose effect is gone, or a
  repeated deletion, is unknown.

The sections below date from format version 4. Where a `bug-*.md` file records a fix, it replaces their entry.

## Faults and risks

### Promises

No checker run lost an acknowledged write. [Testing](../docs/testing.md) lists the runs.

- **The [Raft core](raft-core.md) is our own, and new.** Its random simulation missed lost writes in the first draft, which an exhaustive
  search then found. That search's largest case did not finish.
- A commit that is already proposed when a restored peer announces its incarnation is not stopped. The project then stops until an operator
  [resumes it](bugs/rollback-reuses-numbers.md).
- An acknowledged or unknown atomic push with several owners locks its borrowed branches if the link drops within a round trip and its
  transfer. After an unanswered merge, the review takes no votes until the link returns.

### Load and nodes

- [Peak load directly after a drain failed pushes](bugs/failures-after-drain.md) in one run. Not reproduced.
- **With one core a node, the only run was slower than 0.1.0:** 125 pushes a second against 180.
- Peak load on 14,000 projects, with one node a site, had a push p99 of 274 to 1,338 ms. Undiagnosed.
- With one node down, a restart of a second stops the site for 8 to 16 s, in which up to 943 requests failed.
- Behind the example HAProxy, a pause of 1.3 s closes all of a node's connections, and three to eight comments fail at each kill or freeze.
- Only a site of three nodes keeps fetches away from a cold node.
- One of 13,000 import pushes was refused while a follower lagged. A lagging copy now stops serving; that was not rerun at size.
- `PolicyScenarioTest` once saw an unknown outcome during a drain, at a load average of 390. Not reproduced.
- One large file crosses the link at 50 to 60 MB/s while the processors are idle. A push over HTTPS took 137 ms against 54. Both undiagnosed.
- The upgrade needs a clean stop: after a power loss directly before it, [the copied state is not exact](format-upgrade.md).
- [Project moves](project-moves.md#not-handled) lists further limits.

### Restores and replication

- A restore loses the sessions and unsent queued votes from after the backup.
- A forwarded push waits for all earlier LFS objects.
  Pushes over 512 KiB, LFS objects and cancellations wait for the backlog. Nothing overtakes records of format 3.
- Each kind of change that brings objects must be listed in `Records.listTipIds`. No test enforces that, and an omission once made a
  restored site lack the commits of uploads.

### Leases and repeats

- A copy of a push is recognized for 30 minutes, and until four of that user's pushes to the project are refused or reverted.
  JGit, libgit2 and a custom `User-Agent` are assumed never to repeat.
- Delegations move only while all sites are connected without a backlog.
- The short command after a refusal needs the usual branch name and the remote `origin`. The second printed command always works.

### Merges, reviews, tools and pages

- [A push that was pruned before its review opened](bugs/pruning-changes-reviews.md) makes its pusher a contributor.
- Of two edits of one field within a replication delay the later one wins, except for protection rules.
- Without a named reporter, an author can report success before CI reports anything.
- `sparse:oid=` is refused.
- An open page does not show new comments. Text search has no index and was not timed.
- Every site stores all webhook secrets in plaintext.
- A disconnected replica cannot change LFS locks or deploy keys, or create tags, so semantic-release cannot publish there in a cut.
  Releases send no webhook. Two sites can each upload an asset with one name.
- A purge needs the REST API, and omits backups, LFS, webhook payloads and review text. Only pushes refuse the purged object afterwards.
- A crash or a restore can repeat an email, with the same `Message-ID`.

### Memory

- A request's memory is an estimate. A REST write that gets none answers 504, even if it wrote nothing.
- A review's page shows its latest 10,000 events.
- For 5.5 minutes after a push of 10 million objects there are no bitmaps.

## Targets

No target was measured on the final commit. Figures are one to three runs of recent builds on noisy VMs.

| Target | Status | Result |
|---|---|---|
| Push 20 times faster than across the link | Partly | p50 21 to 23 times; p99 15 to 17 times (cap 21) |
| Local push against peers | Missed | Added time 0.51 to 0.56 of JGit's (target 0.5); p99 1.27 to 1.42 of the client's (1.25); other peers not measured |
| Three times the throughput of 0.1.0 | Missed | 1.2 to 1.4 times, for under a minute; CPU 0.86 for a push, 0.8 for a fetch, 0.63 idle |
| p99 while draining | Missed | 2.4 to 3.4 times at the primary (target 1.25) |
| One faulty node | Met in two of three runs | The other had up to 1.43 times the healthy p99, and one request of 1,067 ms; none failed |
| Acceptance during a cut | Partly | 100% in one site's projects; 778 of 779 with the redirect; 83% and 68% in shared projects (target 90%) |
| Review numbers | Met | 1,200 from the reserve, and 5,000 in a new project |
| Drain at 90% of the link | Missed | 27 to 33% for small updates, 53 to 56% for 12 MB updates, 33% for one 300 MB push |
| Replication lag p99 within 145 ms | Missed | 168 and 173 ms |
| Forwarded pushes and merges | Missed | By 11 to 47 ms |
| Shared branches | Partly | Met for the moving branches; the p99 of others rose from 44 to 167 ms |
| Monorepo | Met | |
| Clones | Partly | Met for one client; 100 jobs not measured |
| Pages | Partly | p99 17 to 40 ms (met); Gitea not measured again |
| Capacity | Missed | 2.8 to 4.6 times on 30 nodes (target 8); the design load takes 37 to 56% of the CPU; 140,000 projects raised the p99 up to 3.4 times, before two fixes |
| Memory and start-up | Partly | RSS and the 2 GiB push are met; a restart at 80 GB took 22 s on two cores without an AOT cache |
| Bytes | Met | Disk 1.08 and 1.26 times; 2.4 and 1.1 bytes written for each byte drained |
| Size | Partly | 80 GB and 10 million objects work, and the second backup took 17 s; the p99 ratio is not established, and no restore was timed |

## Not built

- The push path: one log and event loop for each node, a plain HTTP handler, and fewer pack copies ([profile](hot-path.md)).
- Snapshots between sites and a forward's files are blocking code, so the simulator restates them.
  Some background work [still polls](scheduler.md). Batches across projects gain almost nothing at 70 pushes a second.
- A backup still scans all rows on the nodes, and copies a project again after its repack.
- The manual had a light pass only, and some of its figures are of earlier builds of this format.

## Gaps in the tests

- On two cores, the whole suite ran once, in 84 minutes and before the new Raft core. One test failed on an outdated list, since fixed.
  Afterwards the cluster module and eight cluster test classes passed there. `PromisesUnderFaultsTest` passed two of three runs on two
  cores; in the other, a starved node refused the final clone with "catching up". No fault run has passed on a 2-vCPU VM.
- Most regression tests were written with their fixes and not run against 0.1.0. There, the checker does not find overtaken statuses
  or late LFS objects.
- `OvertakingCheck` and `OverloadTest` became slightly weaker; in the latter, 15 of 16 clients stop reading a response after 1 MiB.
  It repeats an oversized request whose refusal its client lost. Nobody else has read that rewrite, or the changes to `SimulatedRecovery` and to the emulated link.
- The history checker does not cover the merge queue.
- No test of their own: `LoadSensor`, `ChunkCopier`, the wait for a slow node, delayed acknowledgements, a lagging copy's withdrawal,
  the directory sync after a log truncation, HAProxy's overload settings, and the alert rules.
- Deletion in steps and the shedding of shards from a full disk are tested in one JVM only. The Raft and import-list parsers are not fuzzed.
- The 80 GB run had a link delay only in its drain, and imported by pushes.
- The upgrade was not tested with a restore of the replica, or with sites on different versions.
- Our use of gRPC and RocksDB was not read against their source again.
