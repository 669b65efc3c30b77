# Reviews: convergence, merging and search

## State that converges without a lease

Bangalore must be able to comment on Frankfurt's reviews during a cut, and both sites must end with the same bytes. Every stored value
is therefore one of three kinds: it has a single writer (the review, at its lease owner; a comment, at the site where it was written),
it is immutable (revisions, events, statuses), or the greatest (logical time, site) wins (thread resolution, attention).
`ReviewConvergenceTest` runs 200 random histories of 150 commands with tied and backward clocks, and compares the sites' rows.

- A vote with inline comments could have been two commands, comments locally and the vote at the owner. A refusal of the second would
  then leave the first published. It is one forwarded command, and its comments belong to the site of their author.
- "Merge when ready" was first a field of the review. Only the owner could then set it, which excludes Frankfurt's reviews during
  exactly the cut that it exists for. As a register that the primary acts on, a request and its cancellation made in one cut could
  arrive with a merge between them. Now each site owns its request and asks for the merge itself, after its stream has drained.
- An upload whose `Change-Id` belongs to a disconnected site could be refused. That would break "`refs/for/` always works", so it opens
  a linked duplicate.

## Our own tree merge

The first version used JGit's in-memory merger (commit 6c4c5c2). A cluster test showed that it reports an edit of a file that the
target renamed as a conflict; its source has no rename detection. It also flattens the whole repository into an index. Five files
changed on each side, in memory, three warm runs on a busy 32-core machine, in ms:

| Files in the repository | JGit | `ThreeWayMerge` |
|---|---|---|
| 1,000 | 6.7, 3.8, 8.1 | 2.8, 1.6, 2.8 |
| 10,000 | 32, 18, 16 | 2.0, 2.3, 3.4 |
| 200,000 | 345, 343, 454 | 2.4, 2.3, 1.7 |

Lines are still merged by JGit. `TreeMergerTest` compares verdicts and trees with `git merge-tree` on random edits, renames, deletions,
mode changes and file/directory collisions. It failed on its second seed. The first guess, that JGit's formatter adds a final line
ending, was wrong: a file that the review renamed stayed at its old path too. After that fix, 3,000 seeds agree
(`-Dlegate.randomMergeCount=3000`). That test was too weak; [exact-merges.md](exact-merges.md) has what replaced this merger.

The same merge decides whether an approval survives a rebase. A patch ID is cheaper, but it ignores line numbers, so it would also keep
an approval when a hunk moves to another part of the file with the same context.

## Search follows a feed, not the log

A listener on applied records misses changes after a restart or a snapshot, and the project logs are trimmed, so an index built on
them needs a scan of all projects to be sure. Instead the state machine keeps a per-shard feed with one row for each review, moved to
the end on each change. It costs four small writes for each change. The index stores one position for each shard, a rebuild reads the
feed from the start, and a query first catches up to a linearizable snapshot, which gives read-your-writes on any node.

## Measurements

`scripts/benchmark review --samples 25 --rounds 2` on 32 cores (AMD EPYC): six nodes, 190 ms between the sites, 10,000 open reviews,
one client through REST and no other load. Commits 387d61b and 6a174b9 ran alternately, three times each. The figures are each run's
second round, in ms; the large review (3,300 commits, 3,000 of 20,000 files) has one sample in a run.

| Median of | 387d61b | 6a174b9 | Slowest sample of 6a174b9 |
|---|---|---|---|
| Merge at the primary | 34, 30, 27 | 27, 28, 27 | 44, 43, 41 |
| Merge from the replica | 457, 440, 442 | 254, 253, 255 | 279, 274, 287 |
| 24 simultaneous merges from both sites | 570, 325, 353 | 286, 343, 338 | 676, 702, 690 |
| Inline comment | 13, 13, 14 | 11, 12, 15 | 50, 41, 59 |
| Search for that comment | 27, 27, 19 | 21, 19, 19 | 122, 128, 126 |
| Dashboard | 38, 18, 26 | 38, 21, 21 | 110, 56, 60 |
| Large review: first read | 986, 437, 420 | 337, 287, 273 | |
| Large review: read 500 carried comments | 608, 459, 586 | 522, 559, 556 | |
| Large review: merge from the replica | 1,538, 1,099, 1,206 | 308, 316, 312 | |

A merge from the replica was designed for one round trip and took two, which no functional test could show: `moveLease` releases and
then waits for the primary. Committing only the release saves 190 ms. The rest of the large merge's gain is probably from taking whole
directories that only the review changed; other work landed between the two commits, so it is not isolated.

Search and the dashboard miss a p99 of 50 ms. A search indexes pending changes and flushes a segment before it answers.

## A conflict in the benchmark's own data

In four of the six runs, of both commits, at least one request of the first round failed, and that round's output was not kept. No
second round failed. On 8-core machines, with varied options and builds, 3 of 27 rounds failed, one of them on 6a174b9. Each time the
large review's merge was correctly refused as a conflict: the target overwrote a random file, and the review edits 15% of the files.
The target now adds a file instead, and 45 of 45 rounds passed.

The first guess, that the index was still catching up with the 10,000 new reviews, was not confirmed. With background indexing disabled,
the first search was still complete, in 1.8 and 1.9 s.

A rate of 15% gives four or more failures in twelve rounds about 9% of the time, and in six first rounds under 1%. The 32-core runs were
not repeated, so a second cause there is not excluded. The benchmark stops at a round with a failure.

## Canceling merge when ready

A request needs no lease, so that it works during a cut, and its cancellation was local too. A merge that was already at the
target's owner then went through after the user had been told that it was canceled.

Refusing cancellations while an attempt is unanswered would need a way to settle each attempt, even for a review that is no longer
ready. Always asking the review's owner would end cancellation during a cut. So the worker first marks its request as submitted, in
a record. Until then a cancellation stays local. Afterwards it is a write to the review that raises `merge_epoch`, and the review's
lease orders it with the merge. That costs one more record for each automatic merge, and no round trip.
