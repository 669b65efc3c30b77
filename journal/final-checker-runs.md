# Checker runs with five sites, five nodes and short retention

Each of the three configurations was to pass 20 minutes of the history checker on format 6. **None has.** After the fixes below, two runs of seven minutes passed, and [all three of 20 minutes failed](#on-the-final-code). No limit or check was relaxed. A repeated configuration kept its seed and its clients.

**The machine was shared,** at load averages of 180 to 350 on 32 cores, and of about 100 in the last two runs. Each run was pinned to the cores in its row, and compilers and single tests ran on them at times. Earlier runs with five nodes or short retention
had no failovers, orphans or switchovers. With those, one round of all kinds of fault takes over 30 minutes on such cores, and a run lasts until it has had each.

| Name | Options of `scripts/run-tool history.CheckHistory --minutes 20` |
|---|---|
| Five sites | `--nodes 1 --sites frankfurt,bangalore,austin,sydney,lima --clients 15 --projects 4 --seed 3` |
| Five nodes | `--nodes 5 --clients 24 --seed 4502` |
| Short retention | `--short-retention --clients 32 --seed 4501` |

| Run | Build | Cores | Minutes | Operations | Faults | Result |
|---|---|---|---|---|---|---|
| Five sites | `76a64554` | 6 | 2 | | | Stopped, because the [lease defect](bugs/absent-site-leases.md) had been found in older data. |
| Five sites | With its first fix | 6, later shared with the next run | 10 | 24,545 | 325 | Aborted by a rejoin over 180 s. The final checks found [a repeated push](bugs/push-copy-across-relay.md) and a wrong message. Their other reports concern the time of the aborted fault, which was not recorded. |
| Short retention | `76a64554` with the lease fix | The same 6 | 12 | 26,424 | 134 | A restored primary's promotion took over nine minutes. Stopped unchecked. |
| Five nodes | `8e05005d` | 6 | 15 | 42,685 | 83 | Aborted by a rejoin with orphans over 180 s, before [the local replay](rejoin-time.md). Stopped unchecked. |
| Short retention | `1669ef28` | 7 | 7 | 26,242 | 94 | Aborted by a rejoin of 244 s. Stopped unchecked. |
| Five sites | `1669ef28` | 6 | 22 | 35,645 | 622 | All 19 kinds of fault, 76 changes of subscription, and no late recovery. **11 violations,** below. Stopped before the checks of deletions and tokens. |
| Short retention | `f64b28c4` without the commit gate in a rejoin | 7 | 21 | 60,309 | 236 | A rejoin over 180 s, and aborted by a switchover over 180 s. Stopped unchecked. We had patched the running checker to end after 20 minutes without every kind of fault. |
| Five nodes, `--minutes 13`, without failovers, lost sites and switchovers | `3ad4f1df` | 6 | 13 | 27,505 | 109 | **One violation:** `site rejoin` got no answer from the primary, and the checker did not repeat it. We repeated it four minutes later. Every other check passed. |
| Five sites, `--minutes 7` | `d1a1e140` | 6 | 7 | 16,279 | 237 | **Passed,** with all 19 kinds of fault. |
| Short retention, `--minutes 7`, with failovers, restores, killed, paused and wiped nodes, link faults and moves | `d1a1e140` | 8 | 7 | 33,237 | 100 | **Passed,** with three failovers and back. The run of the same length before the fixes had failed at its first. This one had one more core and a quieter machine, so it does not isolate the fixes. |

## The violations with five sites

| Count | Report | Cause | Change |
|---|---|---|---|
| 6 | Lost pushes, reads of them, and a missed status | The killed primary restarted while the link flapped, and served users for about two seconds. That is by design, and the three commits were under `refs/rescue/`. `FAIL_OVER` assumes that no orphan exists. | The clients pause until the site is detached, so the check still excuses no loss. `LOSE_PRIMARY` covers the orphans. |
| 4 | A branch under a site's name stayed at another replica | The project was created while that site was unsubscribed. | [Its first admission pins them](bugs/absent-site-leases.md). |
| 1 | A search missed a review that its site had just acknowledged | The site had received `unsubscribe` and asked the primary, but was still a writer. | It searches its copy until the primary has its closing record. `SubscriptionTest` has the case. |

The wrong message: a relayed request waited four seconds for the link, the rejoin ended meanwhile, and the refusal no longer named it. The reason is now read before the wait.

## Short retention

Every rejoin needs snapshots there. The projects that we identified as last had 2,100 branches with long names, and so many chunks.

| Guess | Result |
|---|---|
| Two clusters on six cores starved each other | True, and our mistake, but the next run had seven cores to itself and failed too. |
| The commit gate paced the chunks, because they ended 30 s after the clients stopped | Skipping the gate was not enough. Its gain alone was not measured. |
| [A repeat committed every chunk again](bugs/snapshot-restarts.md), and was cut like its first attempt | Seen in thread dumps, and fixed in `bd23589e`. |

## The tests

The seven cases of `AbsentSiteLeasesTest` and the three new ones of `SubscriptionTest` each failed with the classes of `76a64554`.

## The simulator

With the lease fix, it found no violation in 200 seeds with switchovers, 350 with subscriptions, 150 with failovers, 300 plain ones and 300 with changes of settings. After the pins of a first admission, 120 seeds with subscriptions passed.
Enabling the check of placement for subscriptions first failed 43 of 200 seeds, because its oracle did not know that an admission returns the branches under a site's name.

## On the final code

`d307a232`, with the options above. The three runs shared an otherwise idle machine, on 10, 12 and 10 cores of their own, at a load average of 50 to 85. They ended too late for a diagnosis.

| Run | Operations | Result |
|---|---|---|
| Five nodes | 68,015, with 158 faults | **Five violations,** and no lost write. Two comments ended as unknown at one node, which said in a cut that its site lacked the project, three seconds after the rejoin had ended. Three merges succeeded at the primary in a cut. Those fall into a rejoin of the replica, which is sealed then, so the check may be what is wrong. |
| Short retention | About 88,000 | **In six projects, listings of refs and clones kept failing** at both sites with "an administrator has purged the object", from the fifth or eighth minute to the end. The manual promises to withhold only the affected refs. Stopped during the final checks. |
| Five sites | About 95,000 | **A rejoin had not ended after eight minutes.** It was Bangalore's, after a promotion without it. All links were up, and no outbox had over 19 records. Stopped unchecked. |

## Five sites after the fixes of the rejoin

The rejoin that did not end left no data, so it has no diagnosis. Two defects that were fixed since have its symptom, and the checker's load can cause both:
[a project that the lost primary created](bugs/new-project-blocks-rejoin.md), and [an orphan above 4 MiB](bugs/large-orphan-blocks-rejoin.md). A failed step now [names its cause](bugs/rejoin-hides-failures.md).

With those fixes, a run of 12 minutes passed with 15,077 operations, 11 lost sites and 71 changes of subscription, at a load average of 100 to 250. Its options were
`--nodes 1`, five sites, `--clients 10 --projects 4 --seed 3 --faults FAIL_OVER,LOSE_PRIMARY,LOSE_REPLICA,CHANGE_SUBSCRIPTION`. It was shorter than the failed run, and had fewer kinds of fault.

## Short retention after the fix of tags on purged commits

The clones that kept failing had the message of [a tag on a purged commit](bugs/tag-on-purged-commit.md), and the checker's clients create such tags. That run left no data, so the match is inferred.
With the fix, ten minutes passed with 47,562 operations, 312 acknowledged purges and 167 faults, on a machine that other clusters shared. The options were
`--short-retention --clients 32 --seed 4501 --faults FAIL_OVER,KILL_NODE,PAUSE_NODE,CUT_LINK,MOVE_PROJECT`. The failed run had more kinds of fault, and showed the failure from its fifth minute.
