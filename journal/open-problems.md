# Open problems

Known faults, missed targets and unfinished work, as of format version 4. "Read" marks what was seen in the source and not run.

## Faults and risks

### Promises

No checker run on this format lost an acknowledged write. The last runs took 7 to 15 minutes each.

- **A refused atomic push can still change leases (P6).** It borrows another site's branch, which that site then cannot write during a cut;
  the checker exempts those names. Once in 743,696 operations, one also left a lease row for a name that was never created.
  `PromisesUnderFaultsTest` can rarely fail on this.
- **No one-hour run has passed.** Two aborted after 38 and 39 minutes, with P1 to P7 intact. In both, a node needed four minutes to catch
  up, against a limit of three. The likely cause is the checker's 1 MiB Raft log on a saturated VM.
- An abandoned project snapshot kept a restored site in recovery for good. Only 11 restores ran after the fix, which does not confirm it.
  One took 204 s against a limit of 180, and raised a false stall alert.
- The fix for redirects that were refused in an undetected cut was not rechecked with the checker.

### Nodes

- **A second restart at peak load did not recover through HAProxy with TLS** in four of four runs ([details](slow-nodes.md#what-still-fails)).
  The example now has `fall 16` instead of `fall 2`. That remedy is unmeasured, and a frozen node now holds its requests for about 10 s.
- Sites of 18 two-core nodes spent about 50 ms of CPU on a push at a low rate, and had bursts of 50 to 70 leader changes. Undiagnosed.
- Placement weights are not damped, so a bulk import causes many shard moves. `site verify` can fail transiently during a move.
  [Project moves](project-moves.md#not-handled) lists further limits.
- After 13,000 projects with 80 GB were imported into two sites of 17 and 18 two-core VMs, 413 of 2,734 pushes at the replica failed
  within 45 s with "the server's disk is nearly full". The next round had no failure, and no acknowledged push was lost. The primary's
  p99 was 109 to 188 ms. Placement ignores free disk space, which is the likely cause.
- Once, a 12 MB push was refused during a cut because a node was "catching up". Once, a node was not ready within 240 s,
  probably on a starved VM. Neither was diagnosed. An older refusal of a large push without any fault was not reproduced.
- Ratis's `available = -1 < 0` at a leader change looks like a race in Ratis (read, not reproduced).
- The upgrade needs a clean stop: after a power loss directly before it, [the copied state is not exact](format-upgrade.md).
- After a restore, `/readyz` can answer 200 for seconds while the API still answers 503.

### Restores and replication

- A restore loses the queued votes, per-branch redirects, drafts and sessions that were made after the backup.
- Draining 12 MB updates raised push p99 to 6.8 s and failed 10 pushes. The congestion signals that were added afterwards are unmeasured.
- A recovering or retired site writes no `status_missed` flag. A forwarded push waits for all earlier LFS objects.
  `CancelAttempt` waits for the project's whole backlog. Nothing overtakes records of format 3.
- Read: a site that gets a project as a snapshot never confirms an archival made between its join and that snapshot.
- Read: a refusal inside `ReviewLoans.endLoan` would stall a stream. No seed produced one.

### Leases and repeats

- A copy of a push is recognized for 30 minutes, and until four of that user's pushes to the project are refused or reverted.
  JGit, libgit2 and a custom `User-Agent` are assumed never to repeat. Unanswered attempts of format 3 are not migrated.
- An atomic push with a tag or a protected branch lends its branches to the primary. A cut at that moment locks them.
- After an unanswered merge at the replica, the review takes no votes or edits until the link returns.
  A merge that another site starts does not wait for a queued veto.
- Delegations move only while all sites are connected without a backlog.
- The command after a refusal in a cut is a 370-character line for a POSIX shell. The short form pushed the wrong commit in some cases.
  The review page's checkout command and the clone menu assume the remote `origin`.

### Merges, reviews and pages

- 11 of 24,000 random merges differ from Git 2.56, ten of them under `merge=union`. All equal Git 2.39.
- Form conflicts are checked in the web layer, so of two edits of one field within a replication delay the later one wins.
- A concurrent change can stop a stack merge partway. Without a named reporter, an author can report success before CI reports anything.
- Replies that a resolution hid before the upgrade stay hidden. Reviews detached before it cannot be reopened.
- A `patch` series omits merge commits. `/commits/SHA/pulls` can miss a commit dated over seven days ahead. `sparse:oid=` is refused.
- An open page does not show new comments. Settings forms keep no text through a reload.
- An omitted `groups` claim means "no groups", which ends memberships and deletes grants.
- Every site stores all webhook secrets in plaintext. A payload that was rejected six times can arrive out of order.
  Notices about a deleted project cover pushes, not comments.

### Memory

- Retiring a site rewrites all its lease rows in one command, so that command's work is unbounded.
- A command that reads over 64 MiB or a million rows is refused, which can block deleting a team with that many grants.
- A request's memory is an estimate. Forwarded merges, search indexing and the audit checker reserve none.
- Loaded whole: a review's events and comment headers, a directory's entries, and the refs of `matching-refs`.
  The index of flagged writes is never trimmed.
- For about nine minutes after a push of 10 million objects there are no bitmaps, and a clone takes 536 s.

## Targets

No target was measured on the final commit. Most figures are one or two runs of intermediate builds on noisy VMs.

| Target | Status | Result |
|---|---|---|
| Push 20 times faster than across the link | Missed | p50 13 to 14 times (cap 20 to 24), p99 4.4 to 4.6 times |
| Local push against peers | Partly | Added time 0.45 to 0.47 of JGit's (met); p99 1.34 and 1.24 of the client's (target 1.25); other peers not measured |
| Three times the throughput of 0.1.0 | Missed | Equal throughput; CPU 1.0 for a push, 0.92 to 0.98 for a fetch, 1.05 to 1.10 idle |
| p99 while draining | Missed | 6.8 s and failed pushes with 12 MB updates |
| One faulty node | Partly | Met for a kill and a slow disk. Missed for a frozen node and a second restart; the others by up to 200 ms or 1.4 times |
| Acceptance during a cut | Partly | 99.8% in one site's projects (met); 86% and 64% in shared ones (target 90%); the redirect not measured |
| Review numbers | Not measured | |
| Drain at 90% of the link | Missed | 21% for small updates (0.1.0: 11%), 45% for 12 MB updates, 31% for one 300 MB push |
| Replication lag p99 within 145 ms | Missed in two of three runs | 131, 237 and 158 ms |
| Forwarded pushes, shared branches, monorepo, clones, pages | Not measured | |
| Eight times the throughput on 30 nodes | Missed | 3.3 to 4.3 times; the design load and 140,000 projects not measured |
| Memory and start-up | Partly | A 2 GiB push works on a 512 MiB heap; the rest not measured |
| Bytes | Partly | 2.1 to 2.6 written for each byte of small updates, 1.3 to 1.4 for large ones (target 2.5); [disk use](payload-release.md) not reduced |
| Size | Partly | [10 million objects](large-projects.md) work, with 2.4 GiB RSS; 80 GB missed, because pushes were refused; a backup at that size not measured |

## Not built

- Replication: batches across projects; a deterministic receiver and recovery; finality of a live push within 1 s behind a backlog;
  freeing the outbox's second copy; one scheduler; one retry loop for forwards; replacing the service locator `LocalSite`.
- The push path: one event loop and log, followers that store results, silent idle shards, fewer pack copies ([profile](hot-path.md)).
- Warm start beyond paced leadership, which showed no gain.
- Backups transfer all database rows each time, although they store only changed chunks.
- Deploy keys, LFS locks, release assets, purging content, email, most planned pages, and most of the manual's rewrite.
  The merge queue is only `strict` with merge when ready.

## Gaps in the tests

- On two cores, only five slow test classes were run. They pass, but take 20 minutes, of which `OverloadTest` takes 8.5.
  On three 2-vCPU VMs the checker failed each time, twice because the cluster did not start within 240 s; 0.1.0 needed 155 to 180 s.
- Most regression tests were written with their fixes and not run against 0.1.0.
- On 0.1.0, the history checker does not find overtaken statuses, late LFS objects, or failures behind one faulty node. It does not
  cover hidden state machine failures, most repeats, or pushes to a deleted project. Its CI schedule has no delayed node or slow disk.
- Self-repair is tested in one JVM only. The exclusion model is a random search without liveness.
- No test of their own: the retry of a failed join or retirement, `LoadSensor`, `ChunkCopier`, the bound on SSH buffers, keepalives,
  the failure path of `FailureIsolator` on a cluster, SSH through HAProxy, a delegation during a project move, and the new alert rules.
- `OverloadTest` has no proxying node, uses 1,100 long comments, lets some writing routes fail, and has empty checks for three
  packages that read the log.
- Pruning and repair ran at 3.3 million objects, not at 10 million.
- The upgrade was not tested with a restore of the replica, or with sites on different versions.
