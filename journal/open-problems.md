# Open problems

What is open today, worst first in each section. All were found by models. "Read" marks what was seen in the source and not run.
[Guarantees](../docs/guarantees.md#limits) has the limits that are by design, and [bugs/](bugs) the history of each bug.

## With a test that is expected to fail

- [After a rollback that the witness missed, a project can serve another project's commits by their IDs](bugs/reused-id-keeps-objects.md). A regression.
- [A restored primary's promotion waits for a lagging survivor's snapshot](bugs/third-site-delays-restore.md).
- [A prefix below a personal pin can end at another site after promotions](bugs/prefix-leaves-personal-pin.md). Only some runs show it.
- [An equal push that is run again can fail once](bugs/reruns-never-succeed.md).
- [A refused forwarded push waits for an unrelated pack](bugs/forward-result-times-out.md).
- [An isolated node passes `/readyz` for 1.5 s](bugs/faulty-node-stays-ready.md).
- [A proxied body above 256 MiB gets no second attempt](bugs/proxied-write-fails.md).
- [Two leftovers of format 3](bugs/inexact-upgrade.md): a thread stays resolved despite an earlier, unseen reply, and sites store one comment in two layouts.

## Losing a site

- **If a partitioned former primary and the promoted site both created one branch name, the orphan's author gets a rescue ref but no alias.** After the
  rejoin their `git pull` merges the other user's branch, and their push updates it and its review. The notice comes only with that push. No test.
- A project that only the former primary had is recreated with its `main` only as a rescue ref. Replayed pushes reach webhooks twice.
- A branch whose commit every site has lost stays advertised. A rejoining site with a partial catalog can be promoted. Replayed `SITE/…` branches stay leased to the primary.
- No command moves the primary role between two running sites. After `promote --lost` with a running primary, that site must rejoin.
- After a restore of every site, credentials are not expired. The runbook tells the operator to repeat the revocations.
- A repeated request cancels no attempt at a sealed site, so it can be refused although the rescue later replays the first attempt (read).
- The witness misses a rollback of the last 200 ms before a crash of the whole site, or of a time in which it could not be written. An old node
  that reaches neither the witness nor any other node still acknowledges writes.
- Replicas trim what only the primary has acknowledged. If a candidate and a survivor each lack records that the other has trimmed, the promotion waits
  until the survivor is named as lost. The simulator found it.
- The return of a copy that a rejoin had set aside is tested in the state machine and the simulator, but not on processes.
- `-o urgent` at the primary does not wait for a replica. A rejoin does not take recently active projects first.
- A promoted primary has 500,000 review numbers in each inherited project. Each rejoin uses one of a project's 45 overflow blocks. Only the first nine
  sites can be promoted, and 310 is the last incarnation.
- During a rejoin's relay, users do not see their own orphaned writes, and a draft that they start stays at the primary.
- A vote that gives only a revision's number means the new history's revision after a rescue.
- A rescue has [limits](../docs/rescue.md#limits). It also reads a review's whole timeline for each update, and loses its notices if the primary is lost before it publishes them (read).
- The simulator [missed 3 of 10 planted bugs](rescue.md#the-simulator) of a failover in 40 seeds. No cluster test rescues a review in a project with a reused ID, or checks that copy's privacy.
- A restored primary flags writes that it receives again, its own included, if their users have lost access since; also a push that preceded the revocation (seen in 2 of 2 runs, a regression). A hook of format 5 also gets, after a
  restore, the events between the backup and its activation.
- Searches and the dashboard answer 503 during a whole rejoin. A restore ends the site's requests to merge when ready.
- Not run: a restore of a backup that an earlier release took, a promotion after an upgrade, the relay with several nodes, and a salvage of damaged files.
- A lost project that is recreated late can drop its saved rows before its rescue returns (read). A promoted primary's number span overlaps format 5's
  numbers in a project that had used 45 overflow blocks, or had imported such numbers.
- Not measured: a promotion with 140,000 projects, a rejoin with real transfers, and pushes under load during either.

## New branches, tags and credentials

- These still need the link: a new name under another site's prefix, or in a directory of protected names; an atomic push that includes another site's
  ref; a rename to another site's name; any name at a site whose own prefix was recalled.
- While a site lacks the project's default branch, it forwards new branches, so the first seconds of a silent cut can end as unknown. A first branch
  that was pushed in a cut does not become the default by its claim.
- An alias never hides a protected branch, so its creator's `git pull` merges that branch. A deleted branch's alias hides a later branch of that name
  until it is dismissed. The creator's second clone can recreate `SITE/NAME` after the claim.
- A fetch that lists branches waits for claims in flight: one round trip, or up to 3 s at the start of a silent cut. With many new branches a second
  that is most fetches. Not measured.
- A new branch was within 1.25 times a push to an owned one in two of three rounds (medians 1.38, 1.11 and 1.21), with the light client on four shared cores.
- Webhook events that are rebuilt or repeated can name the stored branch where the original named the claimed one, with another delivery ID.
- A review's page shows the stored name to its creator too, until the claim. A shared account that creates one name at two sites sees a different
  branch at each.
- A site plans all of a project's pending claims at each new one. Not measured beyond a few hundred.
- About 700 lines of guards and barriers remain only to revoke stored delegations.
- [Tags, locks and credentials](working-day-in-a-cut.md#limits) lists further limits.

## Reviews

- A dismissal by an administrator whom the primary had already removed counts, and can let merge when ready merge. The audit log flags it.
- A merge to an unprotected branch can miss a veto that was acknowledged in a cut.
- The current revision of an open review [follows its target](review-facts.md) instead of showing the stored base. A push to a review that is 2,000
  commits behind takes 46 to 54 ms instead of 33.
- An archived project cannot store facts, so its old reviews are analyzed on every request, and a purge can make them unavailable.
- `TargetSuccessors.isTopicBranch` compares the wall-clock creation times of branches.
- A parent's review that is opened only after its child was retargeted by hand is not a stored parent.
- A user whose push precedes the last 100 by non-authors, or was pruned before the review opened, stays a contributor.
- A draft that format 5 forwarded without an answer is duplicated if it is published again after the upgrade and before the link returns.
- Read: a dismissed veto of format 5 stops hiding a concurrent approval after the owner's next edit; a restored site can flag `status_missed` for its own
  later failure; `/commits/SHA/pulls` can miss a direct merge from before the upgrade; an image's old version does not load with several merge bases.
- The timeline shows a losing concurrent approval with a green badge. `labeled` and `review_requested` payloads show the review as it is when they are sent.
- Each visible review tab sends one request a second. A review's page shows its latest 10,000 events.
- `gh repo create`, `gh repo archive` and `gh pr revert` fail on missing mutations. Releases send no webhook.

## Access, events and import

- A revocation that one replica has gets a normal answer, although a disconnected third site lacks it. Deleting a hook does not wait for a replica.
- A purge leaves backups, LFS objects, and text that users or merges copied. A clone fails while a branch reaches the purged object. Read: an archive with it is
  aborted midway, and a ref can be pushed onto it before its prune, which keeps the purge pending.
- Not compared at the owner: one author's edits of a comment at two sites, lease grants and pins, and fields of a release. A clock picks one.
- Replays and rescues ignore reserved names. Names of projects that were deleted before the upgrade are free.
- Rebuilt webhook events of a transferred project, and a rebuilt push's list of commits, still compare two sites' clocks.
- An import exits with 0 although it omits the old host's own refs, unless `--keep-host-refs` is given. Without `--issues-from` or `--last-number`, an
  issue that no message mentions can have its number reused. `--issues-from` ran only against a mock.
- An import picks a default branch if the source's `HEAD` is unborn. `gh` 2.23 cannot `--clobber` an asset whose name has a space. A hook of format 5 that was
  inactive at the upgrade can miss repeats after a restore. Diffs and merges of allowed malformed trees were not compared with Git.
- Every site stores all webhook secrets in plaintext. A crash or a restore can repeat an email, with the same `Message-ID`.
- `DefaultBranches` and `LeaseDefaults` are [not part of the project specification](project-specification.md).

## Speed and load

- A drain uses a third of the link, and slows live pushes 3 to 17 times. Idle connections cost a forwarded push of 100 KB five round trips, and a
  flapping link carries almost nothing. [The packet link](packet-link.md#first-results) has the figures.
- Overload sheds nothing, and a restarted site needs a minute to return to normal.
- With one node down, a restart of a second stops the site. Behind the example HAProxy, a pause of 1.3 s closes all of a node's connections.
- A forwarded push waits for all earlier LFS objects. Pushes over 512 KiB, LFS objects and cancellations wait for the backlog.
- A healthy stream can report no progress for 4.5 s. [A relayed push](bugs/relayed-push-times-out.md) sees none of records that overtake the backlog (read).
- An acknowledged or unknown atomic push with several owners locks its borrowed branches if the link drops within a round trip and its transfer.
- [A large push timed out](bugs/large-push-times-out.md), and [peak load after a drain failed pushes](bugs/failures-after-drain.md), once each.
- [A snapshot's pack can start again](bugs/snapshot-restarts.md) after an election.
- A backup scans all rows, copies a project again after its repack, and [can repeat a pass](bugs/deletions-prolong-backup.md).
- A request's memory is an estimate. A site administrator's write that gets none [is unknown](bugs/memory-refusal-unknown.md) (read).
- For 5.5 minutes after a push of 10 million objects there are no bitmaps. `sparse:oid=` is refused.
- [Project moves](project-moves.md#not-handled) lists further limits.

## Checks

- No run of the history checker longer than 25 minutes has passed, and none longer than the test suite's has run on format 6.
- The simulator's two remaining regression seeds run other histories than those that found their bugs, and have not been shown to find them again. Eight
  seeds of the old recovery went without directed successors.
- An independent reader (a model) found these checks weaker than in format 5:
  - The simulator skips its check of lease placement after any restore, which is in half of the plain seeds. A seal moves leases, and no oracle knows where to.
  - `FailoverHistoryTest` pauses its clients and converges before each kill, so the history checker never meets an orphan or a running former primary.
    It checks neither final reads nor leases during a failover.
  - `CatalogRollbackTest` lost four cases: a lost reopening, a review in a project with a reused ID, that copy's privacy, and payloads that name a missing user.
  - `RestoreAfterRetirementTest` names the retired site as lost. A promotion of a restored primary that knows of no retirement is untested.
  - `RollbackTest` no longer asserts the user's notice, or the refusal of a push after the detection. `MissingContentTest` waits for LFS objects that it
    used to require at readiness. `CommandCostTest` exempts two new commands.
- The simulator [mirrors the drivers](rescue.md) instead of running them. Its pinned failover seeds
  probably no longer reach their bugs.
- The stored data sets hold no votes, redirects or backups. Upgrades with queued votes ran once, by a script that is not in the suite.
- `FailoverHistoryTest` is intermittent, with a different cause nearly each time so far. The simulator's failover seed 101 passes because a copy that is
  not admitted no longer counts as holding a record; nobody else checked that change.
- No independent reader has checked the changes to the web tests, `QueuedVotesTest`, `PublishedDraftsTest`, `BranchRedirectTest`, `DelegationTest`,
  `SalvageTest` and `CommitTimesTest`. `TestCluster.rejoinSite` always passes `--replace`.
- `FactsPublisher` repeats a part of `TargetWorker`, and `ReleaseAssets` one of `Releases`.
- Many tests of format 6 were written with their fixes, and never seen to fail.
- `ExclusionTest`'s set-up [timed out once](test-time.md) at a load average of 130. Undiagnosed.
- The [Raft core](raft-core.md) is our own. Its exhaustive search's largest case did not finish.
- [A node exited once during the fault test](bugs/node-exited-during-fault-test.md); [a hangup from the shell](test-time.md#a-failure-that-the-harness-caused) may explain it.
- Each kind of change that brings objects must be listed in `Records.listTipIds`, and no test enforces that.
- The history checker does not cover the merge queue. The Raft and import-list parsers are not fuzzed. No fault run has passed on a 2-vCPU VM.
- No test of their own: `LoadSensor`, `ChunkCopier`, delayed acknowledgements, the directory sync after a log truncation, HAProxy's overload settings,
  the alert rules, and the banner for a third site.
