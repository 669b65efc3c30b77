# The reads of agents and their CI

## Problem

Two goals had never been measured: 5,000 reads and 200 pushes a second at a site on 24 cores, with a push p99 within 1.5 times that of peak load; and
1,000 reads and 100 pushes a second in one project, within 2 times. `scripts/benchmark read-load` now offers both. A read is one Git command, with its
connection and four HTTP requests.

## Against the release

`read-load --cores 12 --projects 300 --warm-up-time 35s --duration 7s` on a quiet 32-core machine, three alternating runs. The host starved the first pair.
The replica had three nodes on 12 cores, half of what the first goal allows. Times are in ms. The phases are short, so a p99 of pushes rests on 500 to 1,400 samples.

| | Release | This build |
|---|---|---|
| Peak load, push p99 | 21, 32, 45 | 22, 22, 20 |
| One project, push p99 | 292, 21, 18 | 22, 23, 16 |
| One project, fetch p99 | 251, 17, 14 | 22, 14, 11 |
| One project, shallow clone p99 | 190, 33, 30 | 28, 20, 17 |
| One project, cores of three nodes | 6.0, 4.9, 4.7 | 4.9, 4.6, 4.0 |
| Site, push p99 | 327, 108, 50 | 96, 86, 56 |
| Site, reads refused | None | 45%, 41%, 17% |
| Site, cores of three nodes | 10.1, 11.2, 10.8 | 10.7, 10.8, 10.6 |

The goal for one project is met, and the release nearly met it too. The site's goal is missed on 12 cores, and was not run on 24. A read costs about 2 ms
of CPU, so 24 cores would be less than half busy. The refusals come from the limit on concurrent requests, as it was first tuned, and saved no CPU: a refused client has
already paid for its connection and challenge. This build also ran the site's phase before the project's, and so on colder JVMs than the release.

## Each change alone

In the same runs, a switch turned one change off for one further phase of the busy project. Later phases are warmer, which hides small gains.

| Without | Fetch p50 | Shallow clone p99 | Cores | Verdict |
|---|---|---|---|---|
| Nothing | 5.5, 5.3, 4.4 | 28, 20, 17 | 4.9, 4.6, 4.0 | |
| Two barriers instead of four at a follower | 5.7, 5.8, 5.0 | 36, 27, 20 | 4.7, 4.8, 4.1 | Kept |
| Cached whole entries, and no attempt at a small pack | 4.4, 5.7, 4.5 | 44, 133, 69 | 4.4, 6.5, 5.0 | Kept. The two were not measured apart. |
| LRU eviction of responses | 4.6, 5.1, 4.5 | 147, 27, 20 | 4.0, 4.7, 3.9 | No gain with packs of about 1 MB. Kept for larger ones. |
| One update of a listing at a time, which copies unchanged lines | 4.5, 5.2, 4.5 | 21, 23, 20 | 4.1, 4.9, 4.2 | No gain. The lock stays, because claims need it. |

The copying was removed in "Encode a changed chunk of a ref listing again". For eviction, a replay of 300 tips with 11 clones each through the former cache of 64 MiB
built 312 packs of 1 MB, 818 of 4 MB and 2,920 of 12 MB: admission by frequency keeps the former tips. A shallow fetch also no longer makes bitmaps, and so a full
repack, due. That was not measured.

## Claims in flight

A fetch that listed branches waited for every claim in flight, so that clones would show the branch under its name.

| Option | Result |
|---|---|
| List the branch under its name at once | After a collision, other users would have fetched a history that the name never has. |
| List its stored name | Every clone would collect `origin/SITE/NAME`. |
| Always omit it | `git push` followed by a colleague's `git clone --branch` would fail for a round trip, in every project. |
| Omit it only with the claims of three pushes in flight | Chosen. A quiet project keeps showing every acknowledged push, and a fetch that names the branch always waits. |

Webhooks already waited for a claim, but not once their node had noticed a cut. Another node can notice it later, and still omit the branch. So a provisional
branch's events now wait for 3.5 s in a cut too. A listing that is newer than its request's snapshot could hold a stored name whose claim the snapshot lacks, so
such a request takes a new snapshot under the listing's lock.

With `--set federation.leases.adaptiveCreationScopes=false`, 40 provisional branches and 30 reads a second ran on one saturated core of a shared host. The median
shallow clone took 584 ms with the wait and 24 ms without, and the median fetch, of which half list all branches, 295 and 26 ms. That is one pair of phases.
The host starved the two pairs before it, in which every median exceeded four seconds.

## Wrong guesses

- **The listing of thousands of changing branches** was expected to be the bottleneck. It is 10 to 13% of the Java samples of a node, with its barrier and its bytes.
  Applying entries is 11 to 13%, authentication and authorization 8 to 9%, and building packs 4 to 7%. No cache for credentials was built for that share.
- **The benchmark had no claims.** It granted the prefix to the primary, but the prefix moved to the site that created the branches. Turning the change off made no
  difference, which is how we noticed. The tables above therefore have local branches.
- **A cached lag check** would have removed more barriers. It was rejected unbuilt: for its lifetime, a follower with a stalled disk would accept requests that then wait ten seconds.
