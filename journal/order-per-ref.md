# Order per project, or per ref

## Problem

After a long cut, the busiest project holds a quarter of the backlog. A forward must follow the
sender's earlier records, and its reply the owner's, so a forward or a merge there waited for the
whole project in both directions. The aim was 2 s.

## Options

1. **Send that project first.** It still has to move hundreds of megabytes.
2. **One stream per ref.** Rejected on paper: a version vector would have one entry per ref, and an
   atomic push, a review or a scope would belong to several streams.
3. **Let records overtake, with explicit dependencies.** The stream stays as it is. The sender
   selects what the named refs and reviews depend on, and the receiver applies that early.

The difficulty of option 3 is what the receiver writes next. A merge record would depend on a
record that no version vector covers, which breaks relaying to a third site and recovery after a
restore. So the receiver embeds the early records in a record of its own, and every other mechanism
sees an ordinary record. The price is that their objects cross the link three times: early, in their
stream, and back inside the embedding record. Hence only a waiting user triggers it, up to 32 MiB.

## Measurement

`scripts/benchmark backlog`: 12,000 records and 1.2 GB on 200 Mbit/s, one node a site on three
cores, requests in the busiest project.

| | `federation.orderPerRef=false`, one run | `true`, two runs |
|---|---|---|
| `git push -o urgent` | 48 s | 1.0, 1.1 s |
| Forwarded push | 67 s | 1.0, 1.1 s |
| Merge from the replica | 67 s | 1.3, 1.5 s |

In these runs a bug in the benchmark's client failed a quarter of the background pushes. Three
earlier runs without that bug gave 1.0 to 1.3 s for the forward and 1.3 to 1.4 s for the merge. We
kept option 3, with option 1 as its fallback. A branch whose own backlog is large still waits.

## Checking it

The simulator sends selections in two parts that can be lost, duplicated or reordered, and the model
search has an early delivery as one of its operations. Three planted bugs:

| Bug | Seeds that fail |
|---|---|
| A name does not overlap its ancestors | 53 of 300; the model search catches it too |
| The receiver skips the check of prerequisites | 49 of 300 |
| A review does not name its source branch | 0 of 300, 16 of 4,000 |

Our first clean run of 2,000 seeds proved nothing: a compile error had left the old simulator in
place. The real one then failed 556 of 12,000 seeds, because its check expected a rescue ref for a
retired site's record that had already been applied early. The first correction accepted either
outcome for any record; a second reading had that narrowed to the embedded ones.
The same reading found that an early record was taken as applied by its sequence number alone, which
after an unannounced rollback reported a different record as delivered. It now compares the hash.
