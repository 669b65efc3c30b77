# Independent checks of format 6

A model that had written none of the code recorded what real clients sent and got back, and compared that with [the guarantees](../docs/guarantees.md).
The clients were Python programs outside this repository that call stock Git and the REST API. Each cluster shared four cores with its clients and with other
work, at load averages of 120 to 380, and its nodes used only the quick compiler. So these runs say nothing about speed.

## What was checked

| Promise | Check of the record |
|---|---|
| P1 | Each acknowledged push, review, comment, vote, status, merge, release and LFS object exists once, and all sites agree. An orphan is in a branch or a rescue ref. |
| P2 | Each ref's history is one chain. One site writes a ref in a cut. A creator never reads another user's branch of that name, and a name without a collision is claimed. |
| P3 | No review number or ID is issued twice or changes, also across promotions and a restore. |
| P4 | A read sees its user's last acknowledged write at that site, also while the site joins or leaves the project. An orphan is exempt until its rejoin ends, or if it became a rescue ref. |
| P5 | No merge, lock or lease move is acknowledged inside a cut. No merge misses a veto or failure that was acknowledged before it began. |
| P6 | A refused write has no effect, an unknown one at most one, and repeats share one result. |
| P7 | Every fetch is complete, and a mirror clone passes `git fsck --strict`. |
| Other | Rules of merges and the queue, revocations, the order of webhooks, email, the audit log, search and `site verify` |

Rulesets, imports, SCIM, the pages, disk faults and projects on more than three nodes were in none of these runs.

## Runs

| Commit | Cluster, workload and faults | Operations | Result |
|---|---|---|---|
| `8f67f028` | Three sites of one node; colliding names, reviews and merges; 2 promotions, 2 switchovers, a retirement, 8 changes of subscription, cuts | 6,244 | No violation |
| `3ad4f1df` | The same; 3 promotions, a switchover, 2 retirements, 11 changes of subscription | 8,039 | **One violation of P4,** fixed below |
| `669693cf` | Two sites of three nodes; refs and leases; a cut, flapping, and wiped, paused and rolled-back nodes | 22,257 | No verdict for names that both sites create, because the checker knows no aliases. No violation otherwise. |
| `3ad4f1df` | The same with `-o exclusive` for those names; a paused site, paused and rolled-back nodes | 9,351 | 11 reports about three vetoes that began after their merges had. P5 allows that, and their authors were told. |
| `3ad4f1df` | The same with plain pushes, checked by commit under any stored name; a slow link and paused nodes | 4,387 | Each of 298 acknowledged pushes to those names is in a history, or was deleted by a later push. No refused one is. |
| `669693cf` | Two sites of three nodes; all features; 16 faults, among them a restore and promotion of the primary | 11,230 | 64 reports, all of them intended behavior |
| `d1a1e140` | As the first; 3 promotions, a switchover, 2 retirements, 7 changes of subscription. Twice, the former primary restarted with its links up. | 5,887 | One read of another user's branch before its rescue, as below. No violation otherwise. The restarted primaries served none of 159 requests. |
| `d1a1e140` | As the fourth; a killed node and flapping | 9,411 | One report: a colleague did not yet see a provisional name. The third run had one too. |
| `d1a1e140` | As the sixth, with 6 faults and no restore | 4,186 | 17 reports, all of them intended behavior |

The checkers of the runs with two sites date from format 4, and those runs were too short for every kind of fault. The 64 reports were 39 updates that are stored, audited or announced under a provisional branch's stored name, 3 tokens that a replica
issued in a cut, and 22 requests to merge when ready that the restore had ended. The 17 were of the first two kinds. Each was compared with the record.

## Finds

**A rescue hid its user's later push.** A user pushed the provisional branch `x` in a cut, and the site was retired. During the rejoin the same user pushed `x` again, which the relay
created at the primary. The rescue then replayed the orphan with its alias, and `x` went back to the older commit for that user, at the site where both pushes were made. The
user's next pushes went to `SITE/x`, while colleagues saw a stale `x`. An ordinary orphan already became a rescue ref in this case, and a provisional one now does too (`6f79899a`, `RescueAliasesTest`).
A script on real processes failed before the fix, and passes after it. Replaying it without an alias would have been shorter, but tells the user nothing.

These are open, and lose nothing:

- A rejoining site relays a read before it has rescued that project. The creator of an orphaned branch thus read a colleague's branch of that name, and got the alias two seconds later.
  A `git pull` would have merged it in the clone. The primary cannot know of the orphan before the rescue, so the guarantees now list this limit of P2. Making the relay wait would narrow it.
- Opening a review reads every review that has the same head commit. With 1,500 such reviews, each with a description of 60 KB, each of three concurrent pushes that opened 50 more took about 90 s. The first had taken 6 to 11 s.
- A restore ends requests to merge when ready without an event or a notice, so their timelines still say that they were enabled.
- After a restore of old backups, the facts of the rejoined site's reviews were still not stored: 68 and 99 revisions. `FactsPublisher` scans a project only at an election or a snapshot.
- A branch that a former primary's user created, or pushed through the relay, belongs to the new primary after the rejoin. It was refused in a cut ten seconds later.

A first guess called a push at a site with a subscription lost. That site had relayed it to a primary that was then replaced, and it was under that primary's rescue refs.
The guarantees did not say that such a write is stored at the primary only, and now do.

## Reproductions of earlier bugs

134 black-box scripts reproduce bugs of formats 4 and 5. On `8f67f028`, 97 passed unchanged. Copies of 36 others passed after they were adapted to these changes:

| Scripts | What format 6 changed |
|---|---|
| 20 | A restore, rollback or loss of a majority needs `site promote`, `site rejoin` or `backup salvage` |
| 3 | A site with peers needs a witness, and a retired site a rejoin |
| 5 | A vote is published instead of queued |
| 4 | Provisional branches replace redirects and delegations |
| 3 | Former names are reserved; an author's status does not count; an import needs `--last-number` |
| 1 | The set-up of 7,000 reviews with one head did not finish, as above. With 140 heads it passes. |

The last script needs a race in its set-up, and lost it twice. In a flood of 180 SSH clones, 12 ended with "node failed while it served the request"; the script does not say whether a node had.

## Upgrades

`StoredDataSetTest` and `StoredBackupTest` check one project: its refs, one LFS object, one review and one comment, of which the last three are in the replica's backlog. They hold no vote, status, release,
webhook or backlog of the primary. So each release was built and run under the checkers' load for 55 s, with the link cut for the last 25. Both sites of one node were backed up and upgraded in that cut.
Each site's refs and API responses were compared before and after, and the record was checked after the drain.

| Release | Format | Reviews | Backlog of the primary and the replica, in records | Values compared |
|---|---|---|---|---|
| `f27a6de5` | 3 | 35 | 50 and 33 | 37,468 |
| `9f4fdfa5` | 4 | 179 | 210 and 153 | 136,137 |
| `19c51aa9` | 5 | 196 | 295 and 216 | 146,076 |

Nothing was missing. The values that differed were messages, format 3's `node_id`, the blocker of a disconnected site, and format 4's 13 queued votes, which the upgrade published.
One branch stayed at the primary after a merge of format 3 had ended as unknown. Format 5's run could not check that the merge queue drains, because its script had stopped the CI too early.

The old releases' backups were then restored at both sites, followed by a promotion and a rejoin. The result differed only by the ended requests to merge when ready, by leases, and by the queued votes:
those were published under new IDs, and one stayed a draft because its review was closed.

## The release archive

The archive of `669693cf` was unpacked outside the checkout. `legate configure` wrote the files of two sites of three nodes, in which only paths, ports and HAProxy's loopback addresses were changed.
The steps of the deployment guide then worked through HAProxy with TLS: an import, `site add`, a push that opens a review, an SSH push while the primary was frozen, its delivery, a backup and `site verify`.
systemd, NFS and Prometheus were not used.

## Changes to existing tests

This covers every change to an existing test or checker from `8f67f028` to `fe439836`, and four earlier ones. The verdicts come from reading. Added cases and moved imports are not listed.

| Test | Change | Verdict |
|---|---|---|
| `ReviewApiTest` (`f190e77c`) | Waits for convergence before it reads the primary's labels at the replica | As strict. No promise lets another site see a write at once, and the assertions are unchanged. |
| `WitnessTest` (`dae01f84`) | Waits for the wiped node's readiness before reading there | As strict, but the guessed cause was probably wrong: see [the real one](bugs/restart-looks-like-rollback.md). |
| `SecretPurgeTest` | Purges the commit before the file | As strict. The other order is a limit that the manual states. |
| `ForwardingTest`, `RoutingTest`, `NodeLifecycleTest`, `PromotionTest` | Further assertions | Stricter |
| `AdaptiveWindowTest`, `BackgroundGateTest` | Other arguments, with the same assertions | As strict |
| `ReviewTargetTest.awaitField` | Polls through a 404 | As strict. Its first version tolerated a 500 too, and was narrowed after this check. |
| The simulator's `LeaseLedger` | Exempts branches that await an absent site, and checks placement after changes of subscription | Stricter overall. The exemption reads the product's own mark, so it cannot find a wrong one. |
| The history checker's `SiteOperator` and `SiteRecoveries` | Goes on after a late rejoin; repeats an operator's command whose outcome is unknown | As strict. The late rejoin is still a violation, and the command must still succeed in time. |
| Its fault `FAIL_OVER` | Pauses the clients until the restarted former primary is detached | The former check was wrong for a start during a cut. The new one is weaker: no client tries a former primary that restarts with its link up. One of the runs above covers that. |
| The history checker's P6 | Unchanged, but a relayed write with a key now gets `unavailable` in a cut | It follows a weaker promise, which the manual states. That attempt must still have no effect, but its refusal no longer says anything of earlier attempts. |
| `LogConsumers` | Exempts the new `HistoryReplayer` | No earlier check is lost. Its batches are bounded in the source, but no test runs it on a small heap. |
| The web tests since `19c51aa9` | Follow published votes and reserved names; two disable live updates to keep a page stale | As strict |
| `CommitTimesTest` | Deleted with its class | `FactsPredictorTest` covers the case that was expected to fail. |

## An earlier check: subscriptions, rulesets and the backlog

A model that had written none of these features used them on real processes, and compared what its clients saw with [the guarantees](../docs/guarantees.md).
Each cluster shared three cores with its clients.

### Runs of the history checker

The checker covers P1 to P7, leases and revocations, and webhooks unless retention is short.

| Commit | Cluster and faults | Operations | Result |
|---|---|---|---|
| `a1e3f150` | Three sites of one node: subscriptions, tunnels, switchovers, lost primaries, cuts; seed 41 | Not counted | Aborted: a healthy new primary detached itself as rolled back |
| `141e5090` | Two sites of three nodes: 98 faults of nodes, disks and the link, and moves; seed 42 | 14,278 | A push of 2,100 branches ended as unknown after 14 s, while another node was frozen. No other violation. |
| `4ea69d47` | The same cluster with short retention: 88 faults; seed 43 | 9,974 | No violation |
| `769e7bf6` | As the first, without lost primaries; five switchovers and their returns | 13,337 | No site detached and no violation while it ran. It was stopped during the final comparison, so it has no verdict. |

No complete run covers followers that apply in batches, or anything later.

The detachment followed a change of subscription by a second, so the first guess blamed the outbox of a site that joins a project again. That was wrong. A switchover
gave the new primary the former one's acknowledged position, which included records from after its handover. `4fdcda0d` fixes that. The second run's push is
probably [the evaluation time of a large command](bugs/large-push-times-out.md).

### Directed cases

| Promise | Cases | Found |
|---|---|---|
| A ruleset holds at every site, also in a cut | Keys, paths and sizes through branches, `refs/for`, notes, tags, the API and the relay; a provisional branch under its stored name; a ruleset that arrives late | A key in UTF-16 passed. The 202 of a new ruleset spoke of a revocation. |
| Nobody approves their own code | A renamed author or contributor; a cherry-pick | An author approved a colleague's cherry-pick of their unmerged review. |
| A deactivation ends credentials | SCIM at both sides of a cut, and a reactivation before its end | |
| P1 when a site leaves a project | A backlog, a provisional branch, LFS, a veto and a purge, with the unsubscription during that cut | The purge's status took 25 s and never ended, and nobody could withdraw it. A request to merge when ready stayed enabled and never ran. |
| P1 through a promotion | A candidate with read-only, missing, leaving and joining projects, and then the former primary's rejoin | |
| P1, P6 and P7 for large packs | Five pushes of 40 MB in a cut, each with a node killed or paused; a node of each site killed as the link returned; `git fsck` of a clone from every node | |

The features' authors changed the code for each find, and these cases were not run again. The cases of large packs are one run, and do not show in which phase of a push each fault fell.

### Earlier changes to tests

The changes since `c799ab8b` are as strict as before, apart from these:

- The history checker does not check a site's availability, missed webhooks or requests to merge when ready while its subscription changes. It checks tunnels only in a run without
  faults of sites. CI runs neither of those two faults.
- The simulator does not check the placement of leases after a change of subscription. It excuses an orphan if a repeat of its request is kept; the checking model wrote that itself.
- `CommandCostTest` exempts the four commands of subscriptions.
- `RepeatedWriteTest` accepts 504 for an attempt that a concurrent one has canceled, and now also requires exactly one commit.
