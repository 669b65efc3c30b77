# Open problems

"Read" marks what was seen in the source and not run. The [README](../README.md#known-issues) describes the open bugs. All were found by
models. Each `bug-*.md` file here gives one bug's state.

## Open in format version 5

### With a test that is expected to fail

- [A site that is rolled back during a cut reuses numbers](bug-rollback-reuses-numbers.md), and a catalog with two histories stays stopped;
  a fix for the latter was undone
- [A stacked branch shows the files of its squashed parent](bug-squashed-parent-stays-in-child.md); no fix was tried
- [A restore loses an undelivered queued vote](bug-restore-loses-drafts.md)
- [Inexact upgrades](bug-inexact-upgrade.md)
- [Archives ignore `export-subst`](bug-archive-has-ignored-files.md)
- [Two equal creations are both acknowledged, and a late copy of a push applies](bug-push-copies.md)
- [An equal push that is run again can fail once](bug-reruns-never-succeed.md)

### Without a test

- **Old nodes can serve beside a site that was restored without them,** and acknowledge pushes that are then lost. The restored node had
  been excluded by the two old ones. Unlike [a forced recovery](bug-lost-nodes-form-majority.md), a restore names no abandoned lineage.
  No fix was tried.
- Under repeated cuts, [a recovery can exceed three minutes](bug-recovery-exceeds-timeout.md).
  [A move can force a snapshot](bug-move-forces-snapshot.md), during which one more fault stops the shard.
  [A large push timed out](bug-large-push-times-out.md). [Archiving prolongs a backup](bug-deletions-prolong-backup.md), which holds moves.
- `backup verify` calls a backup intact that omits a lost LFS object.
- [An approval that names only a commit covers an unseen retarget](bug-approval-after-unseen-retarget.md).
- [A retired site that first returns during the primary's recovery counts as a peer](bug-recovery-from-retired-site.md) (read).
- With two replicas, [resuming a project can make the primary recover again](bug-resume-starts-recoveries.md).
- [A snapshot's Git pack can start again](bug-snapshot-restarts.md) after an election.
  [An LFS object that no node has](bug-lost-lfs-object-blocks-copies.md) blocks a snapshot for another site (read).
- A wrong clock can [hide an audit flag](bug-fast-clock-drops-events.md), and
  [delete history at a site of one node](bug-wrong-clock-deletes-history.md).
- A node that pauses while it changes the default branch [can add its rule late](bug-unchanged-write-applies-later.md).
- Some [proxied writes](bug-proxied-write-fails.md) get no second attempt. A merge or a site administrator's write that gets no memory
  [is unknown](bug-memory-refusal-unknown.md).
- A blocked RPC port takes about 5 s to detect. While two of three nodes are being replaced, the third passes `/readyz` with a failed disk.
- A site that was added but never started blocks merges to protected branches until it is retired.
- [Blame's alignment of equal lines](bug-blame-misses-rename.md), and [a viewed mark after a rename](bug-pages-state-untrue-things.md).
  Text after a review's first MiB is not searched.
- Earlier damage that the upgrade does not undo: a shard whose pack was deleted on every node stays stopped. A project with a revision
  that no clone has is never pruned or purged. A purge can [empty a review that merged earlier](bug-pruning-changes-reviews.md).

### Leads

- Seen once: a forwarded push that waited longer than `orphanGracePeriod` (40 s) lost its pack and got 500. At a round trip of 1.2 s,
  reconnecting took 22 s. In a joint restore, `site recover` waited without saying that the replica needs a count.
- Seen once, with sites on different versions: an atomic push took 46 s to end as unknown, and revoking all of a user's tokens at the
  upgraded replica answered 422. An approval that format 4 queued counted after its voter's later veto was dismissed.
- Seen once: a revoked token read the primary's flagged audit list as the link returned. Import missed an LFS object when a branch was
  named `refs/notes/x`.
- Read: a repair that races a project's drop can leave an outdated manifest.
- Seen once: a clean rebase is refused when the target already has part of a colleague's edit.
- Read: a rename expires old copies of the catalog only at the site that took it. Merges that wait can fill `AutoMergeWorker`.
- The handshake at a site's start took 6.4 s for 3,000 projects, and its pages are sequential. Requests get 503 after 20 s.
- Seen once: a purge stayed `pending`.
- Read: a redirect of format 4 can lose its guard.
- Seen once: a primary that was restored from before a third site joined was not ready after 90 s. A restore lost an organization's hook
  of format 3.
- Read: `site add` or unarchiving during a backup may be split. Some review webhooks look users up when they render.
- Seen again: a revoked token read the flagged audit list as the link returned, and a restore lost hooks of format 3.
- Seen once: a revoked token's queued approval completed another user's merge when ready, and was flagged. For a branch name with a C1
  character, Git prints only "remote failed to report status". `review show --json` prints C1 characters raw.
- Seen once: 10 of 87 local writes failed while one of three nodes was isolated. With five nodes, a push was refused for another node's
  full disk, and a large push ended as unknown in a stall of 10 s. A non-voter is ready although its copies have an old lineage.
- Seen once: with two replicas, revisions that a resume rescued read as pending. `/pulls?head=OWNER:PROJECT:BRANCH` finds nothing.
- Read: `Handoff` and `MergeQueue` compare wall clocks. `HistoryUploader` may fail on a purged target tip. `protection.update` audit
  events omit status reporters. Renaming a review's target sends no `pull_request` event.
- Not tested: a forced recovery of five nodes, more than five nodes, power loss that drops directory entries, project snapshots with large
  records, and a proxied write whose first attempt is forced to commit.

### Checks

- [A node exited once during the fault test](bug-node-exited-during-fault-test.md). Undiagnosed.
- Seen in three runs with a retention of 12 s, at a load average near 200: a recovery took 52 and 107 s, and one had not ended after 95 s,
  while the link was cut every 15 s or so. [Three possible causes](bug-snapshot-restarts.md) are fixed.
- With 120 readers of a 7 MiB file on a 160 MiB heap, a busy machine refused six after `git.queueTimeout`. `NodeLifecycleTest` therefore
  requires success only of 24, and of 120 that none is refused earlier.
- The cost of all fixes together, from `scripts/benchmark latency --cores 3 --servers legate --warm-up 1000 --pushes 150 --link-pushes 10`
  in three alternating runs: a push's median was 37.4, 40.7 and 42.6 ms on `ebfcabeb`, against 40.6, 44.0 and 43.5 ms on `9f4fdfa5`.
  With the link, of ten pushes each, it was 65, 78 and 82 ms against 57, 73 and 73.
- **No long run of the history checker has passed.** Each violation concerned availability or the time of a recovery; aborted runs had
  no final comparison. The long runs shared the machine, at load averages of up to 330.

  | Commit | Cluster | Minutes | Operations | Faults | Violations |
  |---|---|---|---|---|---|
  | `e0b37580` | Default | 57 of 60 | 256,550 | 599 | 8: a recovery of 263 s, five failed writes, two moves that a backup held |
  | `e63c6661` | [Short retention](short-retention-checker.md) | 20, aborted | 89,513 | 261 | 1: a recovery of 197 s |
  | `e63c6661` | Three sites | 20 | 81,772 | 344 | 2, undiagnosed: a push failed while a node was rolled back, and a move did not end |
  | Before `d5ee5c08` | Five nodes | 4 | 23,188 | 39 | 0 |

- Testers' own checkers found no violation in 69,121 pushes under 103 faults inside a site, or in 15,774 ref updates under 58 faults
  and cuts with pruning confirmed on every node. Both ran on `827079dc`.
- Many tests of the fixes for restores, clients and merge rules were written with their fixes, and never seen to fail.
- A test that a second reader found weaker: `SimulatedPush.isMistakenFor`
  accepts [a rerun that fails once](bug-reruns-never-succeed.md).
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

- **No one-hour run has passed.** The longest aborted after 43 minutes, 187,355 operations and 639 faults, because a restored primary
  needed over 180 s. After further speed-ups, 1 of 13 restores still took 197 s: a project snapshot restarts when its sender's leader changes.
- Of four runs on `756f888`, one was checked to its end (20 minutes, no violation), one aborted on that restore, and two were stopped
  before their final comparison. None includes the last two fixes of the recovery.
- **The [Raft core](raft-core.md) is our own, and new.** Its random simulation missed lost writes in the first draft, which an exhaustive
  search then found. That search's largest case did not finish.
- A paused node can apply a REST request after its repeat under the same `Idempotency-Key` was refused. The first attempt had ended as
  unknown. The checker saw this once in 1.5 million operations, and now exempts it.
- A commit that is already proposed when a restored peer announces its incarnation is not stopped. The project then stops until an operator
  [resumes it](bug-rollback-reuses-numbers.md).
- An acknowledged or unknown atomic push with several owners locks its borrowed branches if the link drops within a round trip and its
  transfer. After an unanswered merge, the review takes no votes until the link returns.

### Load and nodes

- **Peak load directly after a drain failed 1,450 pushes and 24,376 fetches** in one run with one 3-core node a site. The printed
  failures had status 429. 0.1.0 was slow there, but failed nothing. Undiagnosed. Four runs with three nodes a site had no failure.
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

- [A push that was pruned before its review opened](bug-pruning-changes-reviews.md) makes its pusher a contributor.
- Of two edits of one field within a replication delay the later one wins, except for protection rules.
- Without a named reporter, an author can report success before CI reports anything.
- `/commits/SHA/pulls` can miss a commit dated over seven days ahead. `sparse:oid=` is refused.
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
- Our use of gRPC and RocksDB was not read against their source again. The examples for deployment and the runbook were not run.
