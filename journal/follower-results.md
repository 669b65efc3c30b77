# Whether followers should store the leader's results

## Problem

Every copy evaluates every command. At saturation that was 13% of a push's CPU time over six nodes, and storing the rows 6%. Followers could save two thirds of the first.
[An earlier prototype](hot-path.md#the-redesign) had gained 4% at 100 pushes a second, where nothing is batched, so the question was open for saturation.

## Where evaluation's time goes

The profile is flat: no method of ours reaches 1%. Point reads in RocksDB are 3.3% of all CPU time and scans 2.5%. Counted on a node of the pushing site, a push makes about
19 writes and 13 reads that miss the cache. Nine of those look for new object IDs and request keys, which no cache can know. Nine scans opened a snapshot each, mostly
to learn from a cache that their range was empty.

## Options

| Option | Built | Result |
|---|---|---|
| **Scans of the latest state take no snapshot** | Yes | Kept. An iterator is consistent by itself. |
| **Lazy followers:** they evaluate, but only when a request needs an entry, with a heartbeat, or after 32 entries | Yes | Kept, as `ApplyTrigger`. |
| A read cache of four times the size | Yes | Dropped. It could save a quarter of the point reads, and could hold 70 MB of a 1 GiB heap. |
| The leader's rows travel with its next append, barrier reply or proposal reply. A follower without them evaluates. | Yes | Dropped. |
| The leader evaluates before it appends, and the log holds rows | No | It would reach every entry, but a command can write 64 MiB, which no entry holds, so evaluation would have to stay. The log would also carry each push's objects twice. |

The prototype is the commit "Prototype followers that store the leader's writes, or apply lazily", and the next one removes it.

## Measurements

`scripts/benchmark compare --cores 10 --projects 50 --fetch-rate 0 --clients 96 --warm-up 10000 --slice 1s --rounds 6` with four builds at once, on 32 cores. It is one run.
Ratios are within a round.

| Build | CPU ms a push | Ratio: median (range) | Pushes served | p99, ms |
|---|---|---|---|---|
| With [shared repacks](shared-repacks.md) | 7.7–11.4 | 1 | 44,112 | 164–224 |
| Without them | 9.0–13.3 | 1.16 (1.11–1.23) | 46,610 | 144–191 |
| Lazy followers, no snapshots, the larger cache | 8.1–10.3 | 0.95 (0.89–1.06) | 48,175 | 154–205 |
| Those and the leader's rows | 7.1–10.0 | 0.92 (0.86–0.96) | 45,111 | 153–222 |

Profiles of 20,000 pushes on four cores, one each, in percent of the CPU time:

| | Evaluation | Storing | The rest of applying | Raft | Total, in multiples of HTTP's time |
|---|---|---|---|---|---|
| With shared repacks | 15.8 | 5.0 | 2.5 | 11.6 | 5.32 |
| Lazy followers, no snapshots, the larger cache | 14.6 | 4.3 | 2.1 | 11.8 | 5.15 |
| Lazy followers and the leader's rows | 12.1 | 4.5 | 3.2 | 13.4 | 5.16 |

The prototype's followers waited up to 150 ms and wrote up to 64 entries at once. `ApplyTrigger` keeps the earlier bounds of one heartbeat and eight entries, and applies a node's own
proposal at once, so it should gain less than that row. It was not measured alone. Its first version took a new leader for a follower until that had applied an entry, which could delay an election's end by 400 ms.

## Why the leader's rows gain so little

- **They come too late for a follower that serves requests.** The leader has them only after the commit, and the follower's barrier wants that commit at once. At the receiving site, 80 to 88% of
  the followers' commands were stored from rows. At the pushing site, whose followers serve pushes, about half were. With five fetches for each push, more would be evaluated.
- **Sending and decoding them takes two thirds of what is saved.**
- **Evaluation fell by a quarter, not by the 43% that those shares predict.** Code that runs less often probably stays uncompiled and uncached for longer; we did not confirm that.

So they gain 0 to 4% over lazy followers without fetches, for a second way to change the state. They would not have given [rolling upgrades](format-levels.md) either, because a follower still evaluates what it misses.

## The limit

Applying is now about a fifth of a push, and repacking a tenth. Even if both were free, a push would cost 0.7 of today's. A factor of 2.5 needs fewer rows and steps for each push in all
layers. In the state machine, the largest candidates are the request table (five of the 19 writes) and one row for each hot object (five writes, five misses, and later five deletions).
