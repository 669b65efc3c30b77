# Provisional branches

## Problem

One site owned each prefix, so in a shared project the other could not create `feature/x` during a cut. With real names the replica accepted
83% and the primary 68%, and [no prefix policy does much better](creation-scopes.md). While connected, such a push crossed the link with its
pack. The redirect was off by default, because the requested name never existed and `git pull` could merge a colleague's branch of that name.

[The protocol](../docs/protocol.md#provisional-branches) describes the design. This page has the choices.

## While connected

`scripts/benchmark branch-rate --nodes 1 --duration 8s`, with prefix learning off: 20 new branches and 20 updates a second at each site, under one
prefix of one project, with a round trip of 190 ms. Both nodes and the light client shared four cores of a busy host. The designs took turns
three times in one run, after one warm-up each. The figures are the replica's, in ms, for a new branch / an update in the same phase.

| Design | p50 in rounds 1, 2, 3 | p99 in rounds 1, 2, 3 | 10 MB, median of 5 |
|---|---|---|---|
| Forward, as before (`-o exclusive`) | 221 / 10.6, 210 / 7.5, 206 / 5.7 | 278 / 31, 256 / 35, 249 / 20 | 1,592 / 231 |
| Ask for the lease beside the upload | 227 / 10.6, 214 / 7.6, 214 / 7.3 | 284 / 30, 248 / 28, 261 / 24 | 306 / 295 |
| Answer at once (chosen) | 29.4 / 21.4, 11.8 / 10.6, 10.5 / 8.7 | 126 / 100, 49 / 39, 30 / 26 | 329 / 310 |

The target was 1.25 times an update. Answering at once gave 1.38, 1.11 and 1.21 at the median, and 1.26, 1.25 and 1.14 at p99, so the first
round missed it. At the primary, which owned the prefix, a new branch took 1.1 to 1.2 times an update. Each p99 rests on about 160 pushes.

`branch-names --nodes 1 --branches 400` on five repositories (alphagov/pay-connector, matrix-org/matrix-js-sdk, nextcloud/mail,
DataDog/dd-sdk-android, ministryofjustice/laa-apply-for-legal-aid), one run, with the designs alternating by branch:

| A real name that | Count | p50 ms | p99 ms |
|---|---|---|---|
| The site owns | 1,045 | 20.5 | 93 |
| The other site owns, answered at once | 374 | 26.7 | 136 |
| The other site owns, with the lease asked for beside the upload | 381 | 244 | 431 |

Asking first hides its round trip only behind a pack that takes as long to receive. Its gain is that a collision within one round trip is refused
at once. It was removed in "Remove the reservation of a name beside the upload". `-o exclusive` serves the scripts that need that refusal.

Answering at once has costs. A branch takes three records instead of one. The replica's updates were 14 to 100% slower at the median beside the claims
than beside forwards, on those four cores. A fetch that lists branches waits for the claims in flight, which is one round trip, or up to three seconds at
the start of a silent cut. Without that wait, clones would collect `origin/SITE/NAME` refs.

### With stock Git

Six runs of one build on a quiet 32-core machine, with three nodes and 12 cores a site, and the command in [the manual](../docs/performance.md). Stock Git adds 15 new
branches and 15 updates a second at the replica. The figures are in ms, for a new branch / an update. Each p99 of stock Git rests on about 230 pushes.

| Run | Stock Git p50 | Stock Git p99 | Light client p50 | Light client p99 | 10 MB, median of 5 |
|---|---|---|---|---|---|
| 1, whose processors waited 1,078 s for the host | 6,259 / 6,545 | 7,823 / 7,930 | 137 / 109 | 497 / 455 | 625 / 394 |
| 2 | 62.5 / 61.4 | 96 / 92 | 18.3 / 16.0 | 39 / 35 | 329 / 361 |
| 3 | 70.7 / 67.8 | 103 / 103 | 22.1 / 17.7 | 42 / 32 | 369 / 365 |
| 4 | 64.6 / 62.3 | 90 / 85 | 16.2 / 13.8 | 26 / 23 | 302 / 290 |
| 5 | 82.0 / 80.7 | 192 / 216 | 15.9 / 13.3 | 28 / 24 | 357 / 334 |
| 6 | 85.3 / 83.3 | 129 / 114 | 22.9 / 18.7 | 48 / 34 | 392 / 376 |

A new branch costs the server 2 to 4 ms more. That is up to 1.25 times at the light client's median and 1.41 at its p99, and little beside Git's own time.

## During a cut

| Run | Accepted | With their name after the cut |
|---|---|---|
| Real names: 95 at the replica, 105 at the primary | 100% | 100% |
| 40 a second for 8 s, from the start of a silent cut | 100%; the replica's p50 was 9.4 ms against 7.5 | 100% |

The replay has each name once, so it has no collision. The tests and the simulator cover those.

## What it replaced

| Mechanism | What it still saves | Decision |
|---|---|---|
| Redirect, 440 lines | Nothing | Deleted. Stored redirects are read as aliases without a claim, because their users may track the stored name. |
| Delegations | A claim for at most 43 of 2,500 real names: the first three of each ticket key or personal prefix in a project, counted offline | None is created. The primary revokes the stored ones. |
| Prefix learning | In the cut above, 68% of the real names needed no claim. Without learning it would be the primary's 53%. Where all authors work at the replica, an earlier run had 99.9% against none. | Kept |

Learning also decides whether colleagues and CI see a branch under its real name during a cut, and whether CI builds it once or twice.

Ignoring stored delegations is unsafe: a delegate's backlog can hold a claim and pushes of a name that the other site would then create. So the guard, the
barrier and the fences stay until no supported format can contain a delegation. Freezing the delegations instead would have left transfers that an upgrade
interrupted, and a new site whose name is delegated, without a solution.

## Decisions

- The state machine resolves aliases. A server that did so would race with the rename, and `git push && gh pr create` falls into exactly that window.
- The name is granted, not lent. The primary recalls a loan after three seconds, so each rename behind a backlog would have moved its branch twice more.
- The name's owner evaluates the cession, so a claim never takes an existing branch. A plain loan would have borrowed the colliding branch.
- A failed claim is final. If the branch got the name after the other was deleted, the other user's `pull` would reach it.
- An alias outlives its branch while another branch has the name. Otherwise a merge that deletes the branch would expose the other to the next `pull`.
- A push advertisement omits the stored name for the creator, because `git push --prune` would delete it. A fetch lists it, because CI may use the creator's token.
- The history of a name includes the provisional updates. Scripts that verify their pushes would otherwise miss some.
- The status counts a claim that can proceed as a pending record, so "nothing pending" still means that both sites show the same refs.
- `frankfurt/x` at `bangalore` stays a forward. Claiming it would lend a branch under a site's own prefix, which a cut could leave without a writer.

## Wrong guesses

The model search and the simulator found six faults in the first version.

| Guess | What happened |
|---|---|
| A site can claim overlapping names in the order of creation | Its `a/b` waited behind its `a`, which waited for the other site's `a`, which needed `a/b`. Only equal names are ordered now. |
| An owner can cede every row that it does not need for the same name | Two claims of `a` took a row below it from each other forever, and the search overflowed its stack. Rows now move in order, and stop at the first that cannot. |
| A claim of a directory can always yield | With three sites it yielded a row just before its rename, in every round. A claim that has all of its leases now keeps them. |
| The primary can lend any row below a claimed name | It lent back a name that was on its way to a third site's claim, in every round, in 1 of 6,000 seeds. |
| A merge reads only its review's branches | It deleted a provisional branch ahead of the backlog that held the colliding one, and so dropped the alias. The call now depends on the claimed name too. |
| One overlapping ref shows whether the user created the name elsewhere | A user's alias `a` from another site hid the same user's `a/c`, because a colleague's `a/b` sorted first. |

The history checker's contended branches use `-o exclusive`, because its checks assume one history for each name. A client of its own makes the plain pushes.

An independent tester, a model, found three more on a cluster:

| Guess | What happened |
|---|---|
| A review can show every user its branches' names | For the creator of a colliding branch, the other review's `head.ref` named her own branch, which `gh pr merge --delete-branch` deleted. Such a head now shows as `refs/pull/N/head`, and an unchanged base is not resolved. |
| An alias can end with its branch if the name is free | The branch was deleted or renamed during the cut, and its creator's next `pull` merged the colliding one. The alias now ends only at a site that owns the name. Otherwise it also hides a much later branch of that name, until it is dismissed. |
| An alias can hide any branch | It hid a protected default branch, so its user's clones had an unreviewed `HEAD`. A protected branch now wins, although her `pull` then merges it. |

## Two ways to pull a colleague's branch that remained

| Case | Options | Chosen |
|---|---|---|
| A protected branch takes the name | Show the user's branch: her clones then have unreviewed content under a protected name. Show the protected one: her `pull` merges it. Hide both everywhere: the pages would deny a branch that exists. | Hide both from Git only, where a pull happens. The default branch stays listed, because a clone needs it. |
| Both histories of a failover created the name | Store the orphan as `SITE/NAME` with a live alias: every later orphan, and the reviews' source branches, would need that mapping. Hide the other branch. | Hide it, with the alias of a deleted branch, for each user who pushed the orphan. The refusal names the rescue ref. |

A user who only fetched the orphan is not known to the server, and gets no alias.
