# The time of a rejoin under the history checker

## Problem

The first long run with every kind of fault ended after seven minutes: a former primary with orphans had not rejoined within the limit of 180 s. Most of its 104 projects were admitted early, and the busy ones
were not. The link (20 Mbit/s) has a fault about half of the time. The nodes' metrics and the source gave two causes:

- A copy with orphans is emptied. The primary then sent its whole log again, although the site had all but the last minute of it. So the time grew with the project's age.
- Those records were backlog, and the site had users in its admitted projects. The [commit gate](backlog-isolation.md) then allows a dozen records in a fifth of the time. With the measured 40 ms for a commit,
  that is 60 records a second for each node.

## Options

| Option | Verdict |
|---|---|
| Send a snapshot whenever the log is long | Not built. It passes no gate, but sends every record, commit and tree again. |
| Undo the orphans in place | Not built. Nothing stores a row's earlier value. |
| Compare rows by hash, and send those that differ | Not built. It is the only option whose cost follows the fork in a project of any age, but the site would have to keep the rows that it now sets aside. |
| **Apply the shared records from the former log** | Built. They are ordinary deliveries, which the primary's stream may repeat, so it needs no stored state, and an interruption only costs time. |
| Skip the gate only for a requested project | Built, and not enough. A shard has one slot for backlog, which the paused commits of other projects and of large records' parts held. It stays for subscriptions. |
| **Skip the gate while the site rejoins** | Built. Its cost to the pushes in admitted projects was not measured here. |

**The replay helps only while the log is complete,** which is a project's first `cluster.payloadRetention`, seven days by default. An older project gets a snapshot, as before. The two sites compare the hash of the last
common record of each stream. The fork that the rescue finds would not do: it counts trimmed records and those rescued by format 5 as shared, and replaying those could put orphans into an adopted copy.

## Runs

Each is `scripts/run-tool history.CheckHistory --seed 1` with the default cluster, clients and faults. **Six nodes and 48 clients had five cores of a shared machine,** at load averages of 130 to 480.
No limit was changed. The seed fixes the order of the faults, so the rejoins of different rows are comparable, but each was measured once.

| Build | Minutes | Rejoins, s | Result |
|---|---|---|---|
| `8f67f028` | 7 of 60 | Over 180 | Aborted by that rejoin |
| The same, without lost primaries and replicas | 4 of 60 | | Stopped without a verdict, to free the cores. It would not have counted as a pass. |
| With the replay, and no gate for requested projects | 4 of 60 | | Aborted: [`site rejoin` answered 409](bugs/rejoin-races-with-detachment.md) |
| With that fixed | 19 of 45 | 84, 120, 85, **197** | Aborted by the last, which had no orphans. 78,153 operations, 213 faults. A compiler ran on the same cores at the lowest priority. |
| With no gate in a rejoin, and one node for each rescue | 26 | 61, 50, 84, **188**, 37, 63, 28 | **Five violations,** in 105,546 operations and 274 faults |

**So no one-hour run has passed, and none reached its twentieth minute without a late rejoin.**

The last run had each of the 29 kinds of fault, 109 commits under rescue refs and 32,365 webhook deliveries. It is the first long one with orphans that reached its verdict, and found no lost write and no wrong answer. Its violations:

- **The rejoin of 188 s.** We ran a build and another cluster's test on the same five cores during it, which was a mistake: shards applied nothing for over 4 s, and the run cannot tell that from a defect. One project's outbox of 7 MB
  hardly shrank for a minute in which the link was up half of the time, which is undiagnosed. The same step was also the late one of the run before.
- **Four writes that failed while two nodes were separated.** The three that the report shows had been relayed during a rejoin, 27 s before that fault, and ended as unknown in a cut. The check takes them for local writes, because it excuses a rejoin only for refusals.
  It was not changed. The wait itself is real: a relayed response ends only when the site has all of the project's records.

### A short run on later code

`d1a1e140` passed eight minutes on the same cores, with 46,365 operations, 91 faults and 110 commits under rescue refs. Its four rejoins took 55, 79, 24 and 52 s. A round of all faults takes about 20 minutes, so it had only
these kinds. It says nothing about the late rejoins above, which came after 15 minutes.

```
scripts/run-tool history.CheckHistory --minutes 5 --seed 1 --faults \
  KILL_NODE,CRASH_SITE,WIPE_NODE,FAIL_OVER,LOSE_PRIMARY,SWITCH_OVER,CUT_LINK,CUT_LINK_ONE_WAY,THROTTLE_LINK,FLAP_LINK,MOVE_PROJECT
```

## Wrong guesses

- That one node does a rescue. Each node that got a request for the project uploaded the orphans and replayed the log, which the replay's log line showed. The shard's leader now does it.
- That the packs for missing objects repeat old history. In the two rejoins that we logged, they had 57 KB to 1.2 MB, and most projects needed one.

## What remains

A push of 2,100 branches writes a record of about 4.7 MB, which travels uncompressed in 256 KiB parts, and loses those in flight at each cut. With two cuts, one took over 30 s and about 8 MB to cross. Compressing the parts is the next thing to try.
