# Open problems

What is open today, worst first in each section. All were found by models. "Read" marks what was seen in the source and not run.
[The README](../README.md#known-issues) lists the bugs that were reproduced, most with a test that is expected to fail, and this page the rest.
[Guarantees](../docs/guarantees.md#limits) has the limits that are by design, and [bugs/](bugs) the history of each bug.

## Found by the last checker runs

[These](final-checker-runs.md#on-the-final-code) are undiagnosed, and have no test.

- **With five sites and changing subscriptions, a rejoin did not end** within eight minutes, although all links were up. Two defects with that symptom are fixed, and a shorter run has passed since.
- During a drain under faults, merges, pins and grants at a replica answered 504 "no progress for 20 s" 27 times, while the link was up. One forwarded push waited 58 s for its refusal.
- With five nodes, one node failed local writes in a cut just after its site's rejoin had ended. The check of merges in a cut also reports those while the only replica is rejoining.

## Further tests that are expected to fail

- [An equal push that is run again can fail once](bugs/reruns-never-succeed.md).
- [A proxied body above 256 MiB gets no second attempt](bugs/proxied-write-fails.md).
- [Two leftovers of format 3](bugs/inexact-upgrade.md): a thread stays resolved despite an earlier, unseen reply, and sites store one comment in two layouts.

## Left by the upgrade from format 6

All were read.

- A rejoin that format 6 began does not know that its catalog began empty, so the site can be promoted with a part of the catalog.
- An unanswered attempt of format 6 has no incarnation, so a callee that was promoted or has rejoined counts as sealed, and a repeat does not cancel the attempt.
- Format 6 stored no times of forks, so a vote that names only the number of an earlier revision needs no `commit_id`.
- Contributors that format 6 stored wrongly, for a review that was opened during a drain or retargeted, are not computed again.

## Losing a site

- Read: an admitted replica whose copy a snapshot replaces, because a purge overtook its backlog, saves no rows. The primary's loss meanwhile leaves that site without the project.
- Read: a node that kept running beside two rolled-back ones serves until one of them has stored the result. A node's first write to the witness omits the shards that do not serve yet, so a second rollback in that time can be missed.
- Read: a node that loses its disk after writing the witness, while both other members are unconfirmed, marks a healthy site as outdated.
- Read: a promotion waits, and says why, if a survivor has a project's seal but not the catalog's, and the retired site's orphan arrives first. A refused recreation of a project stops a rejoin.
  `site rejoin` shows the reason of a failing step, but keeps waiting instead of exiting with 1, and a project that only waits has no reason.
- Read: a second rescue from rows turns a published release into a draft. A rescued draft can name the identity of another branch. A user who was renamed only in the orphan's history loses their approvals.
  Deferred orphans are compared by sequence number without hashes, and their protected refs return as rescue refs. A claim may wait for good after an abandoned rejoin.
- A rescue replays revocations, archivings and added protection [whatever their author's present role](rescue-authority.md). From rows, it counts a token that was revoked [up to an hour before a write](bugs/old-revocation-drops-rebuilt-orphans.md).
- Seen once each: a leaving site erased a final push that a disconnected replica lacked, and after that replica's promotion the push was missing until the former primary's rejoin. After `--allow-missing-projects`, a first push made another
  branch the default, and the rejoin kept it.
- A request that is repeated at another site than its first attempt [can exist twice](repeats-after-a-seal.md) after a rescue. So can one whose first attempt the rescue had to change, such as an
  inline comment on a lost revision. A repeat at the same site is unknown until the sealed site rejoins, and for 30 days if the primary had passed the attempt to a third site.
- Nothing stops a push from an orphaned project's clone to its namesake before the rescue, or, for a user who had not pushed, if the namesake is empty or has the same first commit.
  A user who only fetched an orphaned branch gets no alias for it.
- Review numbers stay long after a promotion if the former primary's disks are lost, and no alert precedes the end of a span. One site that is down turns every revocation into a 202.
- Read: a branch on loan at a handover can return to the new primary; only clocks flag writes as concurrent with an earlier primary's revocation; a survivor that got records by a
  snapshot can still block a promotion.
- Only [a few hundred seeds](final-checker-runs.md#the-simulator) each with switchovers, failovers and subscriptions were run on the current simulator. Email across a switchover is not tested on processes, and the model search has no switchover.
- No webhook event says that a ref went back because its update became a rescue ref.
- Read: a recreated project's branch in a third site's scope
  becomes a rescue ref. A project whose ID was reused can lose its saved rows before the renumbered copy has arrived.
- Two sites' clocks decide the flag of a write that a lost primary never checked. A rescue by rows after a rollback that the witness missed takes trimmed records for shared ones,
  and so can miss their revocations.
- The witness misses a rollback of the last 200 ms before a crash of the whole site if they issued no number, and any of a time in which it could not be written. An old node
  that reaches neither the witness nor any other node still acknowledges writes.
- A rejoin does not take recently active projects first. A project with orphans that is older than `cluster.payloadRetention` [is sent again whole](rejoin-time.md), except its blobs.
  A relayed request can wait for about 30 s around its project's admission. One outbox of 7 MB hardly shrank for a minute of a rejoin, undiagnosed.
- A promoted primary has 500,000 review numbers in each inherited project until they are renewed. Each rejoin uses one of a project's 45 overflow blocks, and promotions end at incarnation 218, or 136 beyond the ninth site.
- During a rejoin's relay, users do not see their own orphaned writes, and a pull of an orphaned branch can fetch a colleague's branch of that name until the rescue (seen once, for about two seconds). A draft that they start stays at the primary.
- A rescue has [limits](../docs/rescue.md#limits). It also reads a review's whole timeline for each update, and loses its notices if the primary is lost before it publishes them (read).
- The simulator [missed 3 of 10 planted bugs](rescue.md#the-simulator) of a failover in 40 seeds.
- A hook of format 5 gets, after a restore, the events between the backup and its activation.
- A restore ends the site's requests to merge when ready, without an event or a notice.
- A site that has yet to receive the catalog answers `/readyz` with 200 and tokens with 401. `site promote` does not print that it has sealed such a site. The check of a backup during `site add` omits read-only subscriptions.
- A witness whose syncs take 200 ms cut a site's writes to a third, and stalled reads for up to 1.7 s. After a rejoin, a hook's first event can wait for 60 s.
- Read: a rejoin does not drop a lost pack while the copy has an unfinished snapshot.
- After a rejoin, a branch that its user created at the former primary or through the relay belongs to the new primary until it is pushed again, so a cut refuses it.
- Not run: the relay with several nodes, and a salvage of damaged files.
- A promoted primary's number span overlaps format 5's numbers in a project that had used 45 overflow blocks, or had imported such numbers.
- [Under load](site-roles-under-load.md#what-stands-in-the-way), a push at a rejoining site can wait for 15 s, and each of the three operations raises other pushes' p99 three to four times. On a flapping link, a
  rejoin of 14,000 projects took 3.3 and 6.7 times as long as its 1.5 and 0.5 GB need. Nothing was measured at that size with three sites, a restored copy or snapshots.
- No test shows that a sweep's commits are small. The runbook's section on missing content was not [followed](runbook-exercise.md). A rehearsal that shares the witness makes `site list` show the live site as detached.
- A site that is not serving answers an unknown token with 503, but an unknown SSH key was not tried.

## Many sites

- **No 20-minute run of the history checker has passed with five sites, with five nodes or with short retention.** [The runs](final-checker-runs.md) found defects that are fixed. The last ones found those above.
- Webhooks that a relayed request created stay at the former primary after a switchover. A relayed `gerrit query` prints the primary's URLs.
- A switchover waited over three minutes for one project's backlog, with short retention under link faults. Undiagnosed; its target's commits still pass the commit gate.
- Read: a search can miss a site's own write while an admission crosses an `unsubscribe`.
- [A site that starts or stops relaying](bugs/push-copy-across-relay.md#limits) forgets its refusals of pushes, and a rejoining one its own pushes, so a delayed copy can take effect.
- An admission also returns a branch under the site's name that an administrator had recalled. A replica that claims a new name under an absent site's name keeps it (read).
- A leaving site drops the events of a hook whose receiver has failed for an hour, and does not wait for its email. An erased project's bytes stay in the Raft log and in RocksDB's files until trimming and compaction.
- [The comparison of nine sites with two](../docs/performance.md#nine-sites) has only two complete runs, and was not repeated on the final code.
- A merge at a replica takes [two round trips](merges-with-many-sites.md) if a third site writes the project, and so does the primary's merge of a replica's review.
- At a site with subscriptions, the dashboard takes a round trip. Its audit log, organization webhooks and `gerrit stream-events` cover only stored projects.
- No tunnel came up over two links with round trips of 700 ms each; undiagnosed.
- A node that reaches the primary only through a neighbor refuses relayed requests. A tunnel's second hop does not use BBR, and a carrier does not limit the sum of its tunnels.
- A merge commit that a read-only copy stored in a cut is dropped by the next prune, so a fetch that spans that prune must be repeated.
- A site without patterns still joins each project as a writer at `site add`, so there are two ways to join.

## Organizations and the directory

- A review's page does not preview the rulesets for the commits of a stack, and `mergeable_state` is `clean` while only a custom message can pass. The preview's cost is unmeasured. Rulesets lack `evaluate`, those of one project, and GraphQL.
- Legate signs no commits, so `required_signatures` allows only fast-forward merges. It verifies no OpenPGP signatures.
- SCIM has met no real directory and no conformance suite, and only `gh api` has called the rulesets' API. A filter by email address scans all users.
- After a rename, `creator=` in the list of issues matches one login only, and earlier comments show the former login.
- A created label cannot be renamed or deleted. The pages cannot attach a file to a release, and do not show a label's color.
- `gh pr edit --add-label` refuses a new label until `gh label create` has run. `legate user list` does not show suspensions, nor `legate team projects` permissions.
- A review of a new branch says that its author "renamed the branch" when the name is claimed. The form for a new tag gives no warning in a cut, and is refused.

## New branches, tags and credentials

- These still need the link: a new name under another site's prefix, or in a directory of protected names; an atomic push that includes another site's
  ref; a rename to another site's name; any name at a site whose own prefix was recalled.
- While a site lacks the project's default branch, it forwards new branches, so the first seconds of a silent cut can end as unknown. A first branch
  that was pushed in a cut does not become the default by its claim.
- Where two users push a project's first default branch in a cut, the replica's user pulls the primary's. A deleted branch's alias hides a later branch of that name
  until it is dismissed. The creator's second clone can recreate `SITE/NAME` after the claim.
- A fetch waits for one or two claims in flight: one round trip, or up to 3 s at the start of a silent cut. Protocol version 0 and the API's lists wait for any number.
  With three or more, a colleague's `git clone --branch NAME` within one round trip of the push does not find the branch.
- Webhook events that are rebuilt or repeated can name the stored branch where the original named the claimed one, with another delivery ID.
- A review's page shows the stored name to its creator too, until the claim. A shared account that creates one name at two sites sees a different
  branch at each.
- Read: an atomic push that creates a branch under a borrowed name leaves it with the lender.
- A site plans all of a project's pending claims at each new one. Not measured beyond a few hundred.
- About 700 lines of guards and barriers remain only to revoke stored delegations.
- [Tags, locks and credentials](working-day-in-a-cut.md#limits) lists further limits.

## Reviews

- A merge to an unprotected branch can miss a veto that was acknowledged in a cut.
- The current revision of an open review [follows its target](review-facts.md) instead of showing the stored base. A push to a review that is 2,000
  commits behind takes 46 to 54 ms instead of 33.
- The report of a stack does not predict the [check of the approved change](approved-change.md) for its upper reviews, so the page can offer a merge that is then refused.
- Read: a reviewer can drop a part of a one-commit review through two clean rebases without becoming a contributor. A review that is opened after its target's force push has no blocker for the dropped commit.
- An up-to-date review in the merge queue can merge on its head's earlier success. Read: if its target moves and CI cancels the build, the head can stay `pending`.
- A request for changes waits, and can answer 504, for a site whose rejoin is running.
- Seen once: `/stack/merge` on a branch's child merges only into its parent's branch.
- A site that rejoins from a backup of an earlier format stores the facts of its old reviews only after its next election or restart.
- An archived project cannot store facts, so its old reviews are analyzed on every request, and a purge can make them unavailable.
- A parent's review that is opened only after its child was retargeted by a user is not a stored parent.
- A user whose push precedes the last 100 by non-authors, or was pruned before the review opened, stays a contributor.
- A draft that format 5 forwarded without an answer is duplicated if it is published again after the upgrade and before the link returns.
- Read: a dismissed veto of format 5 stops hiding a concurrent approval after the owner's next edit; a restored site can flag `status_missed` for its own
  later failure; `/commits/SHA/pulls` can miss a direct merge from before the upgrade; an image's old version does not load with several merge bases.
- `labeled` and `review_requested` payloads show the review as it is when they are sent. A dismissal of format 5 always counts.
- Each visible review tab sends one request a second. A review's page shows its latest 10,000 events.
- Releases send no webhook.

## Pages

These were seen in a browser on format 6, have no test, and were not tried again.

- In a cut, a replica disables the forms for tokens and keys, although the server allows them.
- "Resolve the thread" is ignored if a reply arrived while the user typed. "Update from main" discards a typed title, and a comment a typed label.
- After a cut interrupts a merge, the replica says "Cannot merge yet" for a merged review, and promises that a veto will count.
- After a collision, the review names neither the other branch nor its creator.
- The Files tab shows no new votes or statuses. An open stack goes stale, and a reopened review gets no merge button.
- During a rejoin, pages name the wrong site and the primary's SSH port.
- The dashboard shows an approval beside the same user's veto. Merge when ready ends without a timeline entry. "Delete rule" on an outdated page deletes a newer rule.
- The audit log omits a hook's URL and which setting changed.

## Access and events

- Read: a ref whose tip is purged can fail a ruleset's check of other pushes, and an archive that expands `%(describe)`.
- A purge leaves backups, LFS objects, and text that users or merges copied. A slow clone keeps a purge pending (read).
- `git fetch --prune` drops a [withheld branch](withheld-refs.md) without a notice if it receives no pack, and `git push --mirror` from such a mirror deletes the branch.
- A lost object below a tip fails fetches until a walk has found it, also after each restart. A branch that one site has lost is not requested from its peers, and
  stalls that site's snapshots until it is deleted or pushed again.
- Names of projects that were deleted before the upgrade are free.
- Of concurrent edits of one comment, one field of a release, or one lease grant or pin, one wins without a notice. Rows from before format 6 are still ordered by wall time.
- `gh` 2.23 cannot `--clobber` an asset whose name has a space. A hook of format 5 that was inactive at the upgrade can miss repeats after a restore.
  Diffs and merges of allowed malformed trees were not compared with Git.
- Every site can read all webhooks' URLs. A crash or a restore can repeat an email, with the same `Message-ID`.
- `DefaultBranches` and `LeaseDefaults` are [not part of the project specification](project-specification.md).

## Moving in

- A Gerrit change that has turned private is not withheld if it was edited in Legate; the pass fails and names it. Its purge covers 1,000 objects, and no tree that has only public files. A `refs/meta/config` that an
  earlier import published is deleted but not purged. Read: the purge does not end by itself once its site is retired.
  Every reader can fetch tags that Gerrit hid by reachability.
- Imported protection covers later branches only in a series of versions or a directory that Gerrit names. The rule of a branch that the source has deleted stays, so a long mirror can reach the 200 rules (read). A local copy without pull request refs cannot show that its host had issues, so their numbers can be reused.
- A project administrator can import text under any user's name, marked as imported, and push without a webhook event with `-o import`.
- GitHub: threads arrive unresolved, an edit that leaves `updated_at` alone is missed, and an open pull request from a fork takes no new revision. Gerrit's robot comments and checks are left out.
- After a switchover, an imported comment that changes at the source fails its review. Pages do not say that a project is a mirror until a write is refused.
- A Gerrit block of uploads or of `Code-Review` for one group is printed, but not enforced. Read: an import misses a lowered collaborator grant while a team gives that user the former permission.
- A Gerrit project with a path of one segment needs `--owner`, so its URL changes. `gerrit query` has no `OR`, `label:` or `message:`, and there is no REST API of Gerrit, which Zuul needs.
- After another account's `Verified` -1, one's own +1 appears as one's own failure in the blocker. Two sites' votes within one replication delay are not compared.
- Not run: a real GitHub, real access rules of Gerrit, Jenkins, a last pass over large or remote repositories, and 100,000 changes in one uninterrupted import.
  Imports are in neither the simulator nor the history checker.
- Each pass of a changed repository scans its whole history again for LFS pointers and issue numbers.

## Speed and load

- [At peak load](drain-at-light-load.md) a drain uses 30% of the link, about as much as format 5's, and doubles a stock push's p99 (the light client's: 3 to 4 times). That is one undisturbed run; one of three gave no result within 290 s on a starved host.
  A MB costs the primary 32 to 50 ms of CPU time. 25,000 small updates drain in nearly twice format 5's time. Not measured: 12 MB updates, new JVMs, small nodes and snapshots.
- A drain of 1 GB at peak load takes [1.3 times as long](push-tail.md#beside-the-release-on-one-machine) as in format 6.
- [Other limits of a drain](drain-bursts.md) reached 41% of the link with a worse p99, and are reverted. `BackgroundShare` lost to a constant share in single runs at peak load, and was not compared at light load.
- A drain at peak load changes up to two leaders, once with pushes of 1.1 s, and a project without backlog lags by 0.3 to 0.6 s at p99. Neither was diagnosed.
- Deltas, commits, trees and batches under 128 KiB of a backlog still pass through the Raft log. Live records have no batch for each shard.
- A push at saturation costs 1.4 times less CPU time than in format 5, not 2.5, and on four cores with colder JVMs no less. [The profile is flat](one-log-for-a-node.md#a-last-profile). Its median there is 53 ms instead of 33.
  The highest rate with a p99 under 100 ms was not held for ten minutes, nor compared with the peers again.
  A stock push's latency beside the peers, reads on 24 cores and a node's faults [have no usable run](earlier-figures.md#runs-that-gave-no-usable-figure) on the final build; on a starved host most of 5,000 reads a second failed. A push of 10 MB takes the server [about 100 ms](large-pushes.md).
- [On 60 machines](push-tail.md#what-stands-in-the-way), a push's p99 is 1.5 to 2.1 times its limit, and twice that during a drain. Whether avoiding nodes that stall lowers a saturated site's capacity is not known.
  [Earlier](full-size.md#third-run), a returning site failed pushes for 35 s, its rejoin's progress stood still for 70 s, and `site verify` took over 100 s.
  A catalog write takes 47 to 108 ms at a node without a vote, and the status is refused while a project moves.
- [A site that grows](growth.md) from 3 to 12 and 30 nodes gains 2.2 to 3.1 and 3.4 to 5.1 times. If it is saturated, its rate first falls for two minutes. A read that waits at a node whose shard moves away can be refused after 12 s.
- With users, a disk with slow syncs drains slowly: 5 MB/s at 10 ms. A node that serves only fetches drains unthrottled. A long drain postpones repacks.
- One command of thousands of refs [stops its shard](bugs/large-push-times-out.md) for as long as it is evaluated: a second for 2,100 names of 1 KB with only the quick compiler, and several on a starved machine.
  At 1.6 times that cost, it failed `PromisesUnderFaultsTest` once, and left a push unknown once.
- [The link](link-bursts.md) carries 20% over five cycles of flapping, and the first push of 300 MB takes 4.7 s. Its figures, and those of handoffs, are single runs without the release beside them. The pacing limit of a connection has no test.
  A forward of 2 KB was slower than in format 5 in runs that disturbed each other.
- On 24 cores, 5,000 reads and 200 pushes a second are all served, but push p99 is 1.0, 3.2 and 1.9 times that of peak load. On 12 cores the present limits were not run, and stricter ones shed up to 17% of the reads.
  Throughput with [read copies](read-copies.md) is not measured; their placement counts fetches, and each holds its whole shard.
- A build without [shared repacks](shared-repacks.md) served 6% more pushes in one run, unexplained. Fetch speed and the size on disk were not measured with them.
- At most 5.7 million objects a day are pruned from a project.
- [Under overload](limits-at-saturation.md), push p99 rises 8 times in a first storm of fetches, with half the capacity served, 2.5 times beside 200 clones, and 14 times if pushes alone exceed the capacity. A clone can wait 4.5 s for its refusal.
  Clones that have started and SSH handshakes are not shed.
- [A storm of fetches](fetch-storm.md) is served at 26 to 50% of the capacity, and raises push p99 6 to 12 times. Cheaper refusals doubled the first and worsened the second.
- [An idle node of 30](cost-of-many-nodes.md) costs about 1.5 times a node of three. 30 nodes that start at once on a starved machine replace their calls by TLS handshakes, and were not ready in four minutes.
- A cluster that once could not start a thread stayed degraded until it was stopped. Read: `PeerClient` keeps a handshake whose thread never started, and the error also ends `PeerServer`'s acceptor.
- Each comment indexes its whole review again. The throughput of new reviews was not measured since they wait for the witness.
- A restarted site with 14,000 projects is normal after 9 s with four cores a node, in one run. [Two cores](start-up.md#a-site-that-restarts-under-load) and format 5 were not measured with that benchmark.
- For 30 s after a machine has failed silently, a restart of a second node stops the site. A node that is cut off silently passes `/readyz` for 1.5 s.
  Behind the example HAProxy, a pause of 1.3 s closes all of a node's connections.
- `SendWindow` still shrinks after a cut, and connections that add up to far more than the link's rate still overflow its buffer. Chunks are unary calls, and progress is polled. One drain on a starved host refused a fetch.
- Read: a follower that saw a member silent for 30 s can, as a new leader, exclude it up to 2 s after its return.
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

- **No one-hour run of the history checker has passed.** [Four attempts](rejoin-time.md#runs) with every kind of fault failed, three of them on a late rejoin. The one that reached its verdict, after 26 minutes,
  found no lost write or wrong answer. `AvailabilityCheck` takes a write that was relayed in a rejoin for a local one if it lasts into the next fault. Switchovers and lost replicas are not
  among the suite's faults, nor are read copies.
- [Directed tests](simulator-and-model.md) replace the simulator's pinned seeds. Nobody else has checked that they reach the same bugs.
- An independent reader (a model) found these checks weaker than in format 5:
  - The simulator skips its check of lease placement after any restore, which is in half of the plain seeds. A seal moves leases, and no oracle knows where to.
  - The history checker does not check final reads or leases during a failover, or a lost site's reads during its fork. The simulator lets a request take effect twice
    if its first record is an orphan.
  - `UnreachableNodeTest` waits for a node to become unready, where it demanded no delay. `RestoreWithLaggingPeerTest` no longer reaches a snapshot.
    `ReplicatorTest` gives a live file 60 round trips instead of 20.
  - `RollbackTest` no longer asserts the user's notice, or the refusal of a push after the detection. `MissingContentTest` waits for LFS objects that it
    used to require at readiness. `CommandCostTest` exempts two new commands.
- The simulator [mirrors the drivers](rescue.md) instead of running them.
- The stored data sets hold few reviews, and no votes, statuses, releases or redirects. [Upgrades with more](independent-check.md#upgrades) ran once, by a script that is not in the suite.
- The history checker checks tunnels only in runs without faults of sites, creates no rulesets, and promotes only a site whose
  subscription never changed. CI runs neither `BREAK_ONE_LINK` nor `CHANGE_SUBSCRIPTION`. [An independent reader](independent-check.md#changes-to-existing-tests) lists the checks that have become weaker.
- `OverloadTest` does not run `HistoryReplayer` on its large project, and exempts it from the list of log consumers.
- The simulator has no objects, so it does not cover a backlog's packs.
- No test on processes: an interrupted snapshot of the catalog, deferred orphans of the catalog or with several nodes, and two concurrent deliveries of one sign-in's groups. No test at all: [a deleted project's handover](bugs/switchover-skips-deleted-project.md).
- The simulator has no oracle that every rejoin ends, gives every orphan's author the role of an administrator, and lacks the promotion's step that fences sealed sites first.
- The race in which a restarting sealed site detached its new incarnation was [fixed from its log](subscriptions.md#history-checker-runs), and never reproduced.
- Rolling upgrades were tested with a second build that differs only in its version. Project snapshots between sites [carry no version](format-levels.md#not-covered).
- No test of their own: leadership among three withdrawn members, the shared pass of `ReceiverDriver`, a repeat of `SiteCalls.callPrimary` before the first handover, a new leader's immediate apply,
  the number of a push's barriers, the slot of a forwarded push, a push's wait for its collision check, and the code owners' extra approval of an imported review.
- Cluster tests fail if the host takes most of the processors' time for several seconds: the local load balancer closes connections, and shards lose their majority.
- The successors of the tests of queued votes, redirects and delegations were compared by name only. `TestCluster.rejoinSite` always passes `--replace`.
- The top level of `legate-storage` holds both the store and its maintenance. They share package-private state, which a split would first have to separate.
- `PruneAcrossSitesTest.prunesAndRepacksAProjectThatIsNeverIdle` also passes without its fix, so only `PruneTest` covers that. Four clock fixes have no test with a skewed clock.
- No directed test: a snapshot that a purge forces during a promotion, and names in a project that is first cloned during a cut.
- The history checker does not check rescued statuses, drafts or notices, or that a replayable push was replayed.
- Many tests of format 6 were written with their fixes, and never seen to fail.
- `ExclusionTest`'s set-up [timed out once](test-time.md) at a load average of 130. Its [likely cause](bugs/ready-before-recovery.md) is fixed, but was never reproduced.
- The [Raft core](raft-core.md) is our own. Its exhaustive search's largest case did not finish.
- [A node exited once during the fault test](bugs/node-exited-during-fault-test.md); [a hangup from the shell](test-time.md#a-failure-that-the-harness-caused) may explain it.
- Each kind of change that brings objects must be listed in `Records.listTipIds`, and no test enforces that.
- The history checker does not cover the merge queue. The Raft and import-list parsers are not fuzzed. No fault run has passed on a 2-vCPU VM.
- No test of their own: an avoided node's handover and `/readyz`, the outcome of a relayed SSH push after a node's failure, the error of a push whose second attempt is not authorized, a rollback while the witness is bypassed, and the fewer polls of the catalog's voters.
- No test of their own: suspended connections, BBR and its warning, the refusal of an SSH command under overload, SSH fetches from a read copy, `ChunkCopier`, delayed acknowledgements, the directory sync after a log truncation, HAProxy's overload settings,
  the alert rules, and the banner for a third site.
