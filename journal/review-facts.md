# A review's facts are stored when they happen

## The problem

Of 291 bug files, 28 had one cause (model-labelled): a revision stored only its head, its target's name and that target's tip, and every
reader inferred the rest from ref histories, clocks and commits that no ref retained. A prune, a purge, a rename or a later merge
changed the inputs, and so the answer. Each fix had added a case to `BranchLifetime`, `CopiedParents` or `Contributions`, and four bugs
were left that no further case could fix, because the input no longer existed.

## Who computes the facts

The state machine cannot read Git objects, and ten kinds of command create revisions: pushes, uploads, `POST /pulls`, retargets,
reopenings, suggestions, `update-branch`, merges into a source branch, the end of a loan, and a rescue.

| Option | Result |
|---|---|
| Each caller computes what its command will do | Not built. It repeats the state machine's choice of reviews and targets ten times, and a forwarded command meets another state. |
| The owner always publishes a second record | Not built as the only path. It doubles the commits and the outbox entries of every push to a review. |
| Evaluate the command without effect, analyze the revisions that appear, and attach the facts with their inputs | Chosen. The state machine uses them only if the inputs are equal. |

The second option remains as the fallback, and it is also the upgrade: `FactsPublisher` does not know why a revision lacks its facts.
It handles a push that moves a source and its target together, a target that moved after the prediction, a merge into a source branch
and a returning loan. Until its record arrives, and permanently in an archived project, readers run the same `RevisionAnalyzer`.
A base that is unavailable is never stored, because another site may still have the commit.

A new shard leader reads each review's row once to find missing facts. An index of them would differ between sites, which apply an
old record on different sides of their upgrades. That scan was not measured on a large shard.

## The cost for a push

Stock Git pushed one small commit over HTTP to a replica, with one node for each site, all on four cores of a busy 32-core machine. The
project had 2,000 files and 2,000 commits. A run interleaved the four kinds, and timed 100 pushes of each after 60 untimed ones. The
builds before and after "Store a revision's facts, and give each branch an identity" ran alternately. Each cell has the medians of the
three runs, in ms.

| Push | Before | After | Added, relative to the same run's plain push |
|---|---|---|---|
| To a branch without a review | 34.0, 34.5, 33.2 | 35.5, 30.5, 34.1 | |
| To a review that is up to date | 34.5, 35.4, 34.2 | 40.0, 34.5, 37.9 | 3 to 4 |
| A clean rebase of a review | 36.0, 36.4, 35.9 | 39.8, 35.6, 39.4 | 2 to 3 |
| To a review 2,000 commits behind its target | 33.1, 34.4, 33.1 | 53.7, 46.1, 51.3 | 16 to 19 |

The worst p95 of an up-to-date review rose from 41 to 53 ms, and of the one that is behind from 42 to 65. That last cost is the walk to
the merge base, which the first reader used to pay on each node, so it grows with the distance. The split of the 3 to 4 ms between
the evaluation without effect and the analysis was not measured. Only the author pushed, so no run includes the merges for contributors.

## Several merge bases

The diff started at the newest merge base, and the merge at Git's virtual one. They could differ, so a check refused merges that Git
makes, and a child that had merged `main` showed its parent's files.

The earlier conclusion was that the virtual commit would have to be stored and replicated, because votes and comments name their base.
That was wrong. The virtual commit is a function of the real bases, which the head retains, so a base is now the list `A+B`. A reader
builds the commit in memory. Its attributes come from the newest base instead of the target, so that it never changes. The one check at
merge time compares the merge with the shown diff applied to the target.

Its limit: no URL names the virtual commit, so the old version of an image in such a diff does not load.

## The open revision still follows its target

Freezing the diff of an open review at its stored base was the first plan. It was rejected on these two cases, which existing tests have:

- A child and its parent both target `main`, the child edits the parent's lines, and the parent merges. The frozen diff still has the
  parent's change and no longer applies, so a merge that Git makes would be refused.
- The owner could add a revision whenever the base moves. That cancels merge when ready, renumbers what users are reading, and lags in a cut.

So the current revision of an open review shows its merge bases with the present tip. That is no inference about the past: it reads
the head, the tip and the stored parent reviews. A vote stores the base that its voter saw, and a merge the one that it used.

An approval still carries over by a direct replay of the approved change, not along a chain of `trivial_rebase` revisions as in Gerrit.
A chain loses an approval when a revision returns to the approved change, and says nothing about a vote whose base differs from the
revision's. Both inputs of the replay are stored and retained, so its answer cannot change either.

## Branch identities

A branch's ID is the name and version of its creation. `Refs.apply` derives it from `renamed_from`, so the push path is unchanged, and a
branch that never moved stores nothing. One row for each renamed or deleted branch says where it is now.

Wrong guess: equal IDs would be enough to say that a review merged a revision's target. Two existing tests failed. A name that is
pushed again at its merged tip looks restored, and a kept branch can be reset behind its merge. An approval then passed to `main` through a
merge that preceded it. So an identity counts its restorations, and the merged head must have been the tip at or after the revision.

Records of formats 3 to 5 must give the same rows before and after a site's upgrade, so they get no identity. `LegacyBranches` and
`Branches.traceBranch` follow their history, once for each revision that gets published.

## Contributors

A revision stores each push by someone other than the author, with the bases at that time, and the users whose edits remain. The usual
review has no such push and needs no tree merge. A dropped push stays in the list, because the author can restore it.

Two rules that look simpler are unsafe:

- Ignoring an edit that the base already has. The removal of one of the review's files is such an edit. A push is ignored only if an
  earlier review of the branch merged it into the base.
- Ignoring every clean rebase. A user could push code to the target, rebase the review onto it, and wait for a retarget. When a former
  base enters the diff, earlier pushes are evaluated against the new target.

## What remains of the inference

| Before | After |
|---|---|
| `BranchLifetime` | Deleted. `Branches` and `ReviewBranches` compare identities. |
| `CopiedParents` | Deleted. `TargetAncestry` reads the stored parent reviews. |
| `Contributions` | Runs once for each revision, instead of for each voter and node. |
| `SourceHistory` | Kept, as the input of that run: pushes before a review opens are only in the ref's history. |
| `CommitTimes`, `OmittedEdits` | Deleted. |
| `TargetSuccessors.isTopicBranch` | Kept. It still compares the times of branches' creations, to guess whether a kept branch is long-lived. |

The change did not shrink the code: with the fixes that came with it, it added 2,534 lines of shipped Java and removed 1,583. The
prediction, the publisher and the reading of old formats outweigh the deleted inference.
