# The journal

Each file records one decision: the problem, the options with their numbers, and what failed. A file describes the code of its time.
[Open problems](open-problems.md) lists what is open today, and [bugs/](bugs) has one file for each bug.

## The model: records, leases and numbers

| Decision | Superseded in part |
|---|---|
| [One log per project, and the outbox as a view of it](one-log-per-project.md) | |
| [Order per project, or per ref](order-per-ref.md) | |
| [Deriving what may overtake](derived-dependencies.md) | |
| [Leases that a request moves](lease-loans.md) | |
| [Provisional branches](provisional-branches.md) | |
| [New branches during a cut](creation-scopes.md) | Its redirects and delegations: [provisional branches](provisional-branches.md) |
| [Tags, locks and credentials during a cut](working-day-in-a-cut.md) | |
| [Branches that both sites push](shared-branches.md) | |
| [Review number reservations](number-reservations.md) | |
| [One request table](request-table.md) | |
| [One specification for each project](project-specification.md) | |
| [Bounding what one command reads](command-cost.md) | |
| [Upgrading without the old rules](format-upgrade.md) | For formats after 7: the next entry |
| [Upgrading one node at a time](format-levels.md) | It starts with format 7, not 6: the next entry |
| [Format 7](format-7.md) | |

## Between sites

| Decision | Superseded in part |
|---|---|
| [Subscriptions](subscriptions.md) | |
| [A deterministic replicator, and a faster drain](replicator.md) | Its credit: [gates](backlog-isolation.md) |
| [A deterministic receiver and recovery, and live overtaking](receiver-and-recovery.md) | Its recovery: [failover](failover.md) |
| [The last comparisons of wall clocks](clock-skew.md) | |
| [Transport between sites](site-transport.md) | Its repeats: [one request table](request-table.md). Its rollbacks and restores: [failover](failover.md). Its connections: the next entry |
| [Making bytes cross the link](link-transport.md) | Its figures: the next entry |
| [Bursts on the link](link-bursts.md) | |
| [Draining a backlog](backlog-drain.md) | Its credit: [gates](backlog-isolation.md) |
| [The rate of a drain](drain-rate.md) | Its credit: [gates](backlog-isolation.md) |
| [Isolating a backlog from users](backlog-isolation.md) | Its packs: [built by the sender](backlog-packs.md) |
| [Packs that the sender builds](backlog-packs.md) | Its wait of live records: [reverted](link-bursts.md) |
| [A drain's share of a lightly loaded node](drain-at-light-load.md) | |
| [Bursts and cold code in a drain](drain-bursts.md) | Its changes are reverted |
| [A link of real packets for the benchmarks](packet-link.md) | |
| [Merges with many sites](merges-with-many-sites.md) | |
| [Requests for projects that a site does not store](relayed-requests.md) | |
| [A tunnel through a third site](tunnels.md) | |
| [Keeping delivered objects once](payload-release.md) | |
| [Records that outgrow their command, and streams that stall](large-records-and-stalls.md) | Its credit: [gates](backlog-isolation.md) |

## Losing a site

| Decision | Superseded in part |
|---|---|
| [Seal, rescue, admit and promote](failover.md) | Its trimming and its limit of nine sites: [switchover](switchover.md) |
| [Switchover, and short numbers after a promotion](switchover.md) | |
| [Switchover, promotion and rejoin under load](site-roles-under-load.md) | |
| [Following the runbook](runbook-exercise.md) | |
| [One rescue](rescue.md) | |
| [The authority of a rescued write](rescue-authority.md) | |
| [Repeated requests after a seal or an erasure](repeats-after-a-seal.md) | |
| [The time of a rejoin under the history checker](rejoin-time.md) | |
| [The history checker with orphans](checking-orphans.md) | |
| [A witness outside the disks](witness.md) | |
| [A salvaged backup instead of a forced recovery](salvage.md) | |
| [Incremental backups](incremental-backups.md) | |

## Inside a site

| Decision | Superseded in part |
|---|---|
| [Our own Raft core](raft-core.md) | |
| [The cost of consensus](consensus-cost.md) | Ratis: [our own Raft core](raft-core.md) |
| [Recovery before voting](recovery-before-voting.md) | Its parts on Ratis: [our own Raft core](raft-core.md) |
| [Restarting while a member is down](exclusion.md) | |
| [Elections and restarts](election-timeouts.md) | Its parts on Ratis: [our own Raft core](raft-core.md) |
| [Catching up under load](catch-up.md) | Its restored site: [failover](failover.md) |
| [Slow and partly connected nodes](slow-nodes.md) | |
| [`/readyz` and an unavailable shard](readiness.md) | |
| [Disk faults in real node processes](disk-faults.md) | |
| [Placement by disk space, requests and speed](placement.md) | |
| [Moving projects between shards](project-moves.md) | Its forced recovery: [a salvaged backup](salvage.md) |
| [Failover and scale-out](scale-out.md) | Its parts on Ratis: [our own Raft core](raft-core.md). Its figures: [full size](full-size.md) |
| [Where the time goes at full size](full-size.md) | Its figures of pushes: the next entry |
| [The slowest pushes at full size](push-tail.md) | |
| [What a node spends on the size of its site](cost-of-many-nodes.md) | |
| [Growing a site from 3 to 30 nodes](growth.md) | |
| [One scheduler, and no service locator](scheduler.md) | |
| [One memory budget for each node](admission.md) | |
| [Keeping small pushes fast beside heavy users](isolation.md) | [Shedding load](overload.md) |
| [Shedding load by scheduling delay](overload.md) | Its limits and figures: [saturation](limits-at-saturation.md) |
| [Limits on requests at saturation](limits-at-saturation.md) | |
| [Where a storm of fetches spends its time](fetch-storm.md) | |
| [Two regressions against format 5](fetch-regression.md) | |
| [Start-up](start-up.md) | |
| [JVM options](jvm-options.md) | |

## Git and storage

| Decision | Superseded in part |
|---|---|
| [The cost of a push](push-speed.md) | Its figures: [the later profile](hot-path.md) |
| [The cost of a push and a fetch](hot-path.md) | |
| [One log and event loop for each node](one-log-for-a-node.md) | |
| [The server's time for a large push](large-pushes.md) | |
| [What the client waits for](push-transports.md) | |
| [Serving Git's protocols](git-protocol.md) | |
| [Clones and fetches beside `git http-backend`, and SSH beside HTTP](read-path.md) | |
| [The reads of agents and their CI](ci-load.md) | |
| [Read copies](read-copies.md) | |
| [The object store and its pack parser](object-store.md) | |
| [What a push costs the store](store-cost.md) | |
| [Whether RocksDB's settings can stall applying](apply-stall.md) | |
| [One full repack for each site](shared-repacks.md) | |
| [Whether followers should store the leader's results](follower-results.md) | |
| [Projects with millions of objects](large-projects.md) | |
| [Pruning and repair when every node repacks alone](pruning-and-repair.md) | |
| [Pruning a project that is never idle](pruning-busy-projects.md) | |
| [Purging a leaked secret](secret-purge.md) | |
| [Refs that cannot be fetched](withheld-refs.md) | |
| [Commands and patches that work as they are](printed-commands-and-patches.md) | |

## Reviews and pages

| Decision | Superseded in part |
|---|---|
| [Reviews: convergence, merging and search](reviews.md) | Its votes: [registers](vote-registers.md) |
| [A review's facts are stored when they happen](review-facts.md) | |
| [What is merged is what was approved](approved-change.md) | |
| [Votes, labels and reviewers are multi-value registers](vote-registers.md) | |
| [A merge equals Git's, or is refused](exact-merges.md) | |
| [What is merged is what was shown](shown-and-merged.md) | Facts inferred at read time: [stored facts](review-facts.md) |
| [Reverts, cherry-picks and created labels](revert-and-labels.md) | |
| [An open review follows the server](live-reviews.md) | |
| [Diffs and pages](diffs-and-pages.md) | |
| [Bounded pages, and forms that change only what was changed](pages-and-forms.md) | |
| [Listing 14,000 projects](project-lists.md) | |
| [GraphQL and `refs/pull/N/merge`](graphql-and-merge-refs.md) | |
| [The speed of features beside push and fetch](feature-speed.md) | |
| [Email, LFS locks, release assets and deploy keys](email-locks-and-assets.md) | Locks only at the primary: [leased paths](working-day-in-a-cut.md) |

## Access and events

| Decision | Superseded in part |
|---|---|
| [Checking access control](access-check.md) | |
| [Authorizing from a stale copy](catalog-freshness.md) | |
| [Approvals, credentials, hooks and upgrades](approvals-and-credentials.md) | How contributors are found: [stored facts](review-facts.md) |
| [Revocations that another site lacks](revocations.md) | |
| [Concurrent edits of settings](concurrent-edits.md) | |
| [Former names of projects](former-names.md) | |
| [Organization rulesets](rulesets.md) | |
| [SCIM, and renaming users](directory.md) | |
| [Webhook secrets that only their site can read](webhook-secrets.md) | |
| [Webhooks and the audit log read the project log](webhooks-and-audit.md) | Its order by clocks: [version vectors](events-by-version-vectors.md) |
| [Events are ordered by version vectors](events-by-version-vectors.md) | |
| [No record may stop a consumer of the log](log-consumers.md) | |

## Moving in

| Decision | Superseded in part |
|---|---|
| [An import's exit status is a comparison](exact-imports.md) | |
| [Reviews and access move in from Gerrit and GitHub](review-imports.md) | |
| [Gerrit's SSH commands](gerrit-commands.md) | |

## Checks and measurements

| Decision | Superseded in part |
|---|---|
| [Checking the protocol without a cluster](simulator-and-model.md) | |
| [The history checker, and what it found](history-checker.md) | |
| [The history checker with short retention](short-retention-checker.md) | |
| [Independent checks of format 6](independent-check.md) | |
| [Checker runs with five sites, five nodes and short retention](final-checker-runs.md) | |
| [The time of the test suite](test-time.md) | |
| [Audit of library and protocol assumptions](library-audit.md) | Its parts on Ratis: [our own Raft core](raft-core.md) |
| [The baseline](baseline.md) | |
| [Figures that were not measured again](earlier-figures.md) | |
