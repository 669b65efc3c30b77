# Refs that cannot be fetched

## Problem

P7 promises that every advertised ref can be fetched. Two cases broke it, and each failed every clone of the project: a branch whose commit the site had
lost, and a branch that was pushed in a cut on top of a blob that an administrator purged meanwhile. Review refs already had a filter of their own for
missing tips. A push could also build on the purged history, because Git omits what an advertised ref reaches, and only the pack was checked.

## Options

| Option | Result |
|---|---|
| Delete or rename the branch on the server | It changes a user's acknowledged work, needs the ref's owner, and cannot be undone when the purge is withdrawn or the object returns. |
| Advertise the last value that can be fetched | No `fetch --prune` would drop the branch. But CI would build an old commit as current, and reads would go backwards. |
| Omit the ref from pushes too | `git push --mirror` would spare it. But Git then sends no old ID, so a replacement looks like a creation, and nothing shows whether it was forced. |
| Omit it from fetches only | Chosen. `TipCheck` answers for branches, tags and review refs, and for the tips of writes. |

Git has no way to list a ref as unavailable, and shows no message from a listing. So the notice travels with each pack and each push report. A listing
whose prefix is exactly the ref's name is refused with it. A prefix that a shorter one covers is ignored, because newer versions of Git add the current branch's
upstream to every `git fetch`, and the owner must still fetch `main` to rebase.

A checker, a model, then found two wrong answers that the omission caused. An export exited with 0 without the branch, and a review on such a history
was shown as mergeable. The server option `complete` now makes a listing refuse instead, and `MergeChecker` asks `TipCheck`.

## Cost

A project without a stored purged object pays one lookup of each tip every ten minutes, on nodes where it is fetched. While a purge is pending,
each node walks the history once. It keeps the result of each tip and of the last 100,000 commits and trees, so a new tip costs only its new objects.

A node that alone lacks a tip must not withhold the ref, or a `fetch --prune` through a load balancer would delete and recreate it. The lookup
therefore asks the shard's other nodes, and repairs the copy before it answers.

## Limits

- A missing object below a tip fails fetches until the walk that the first of them starts has ended, also after each restart.
- A site asks its peers only for the commits of revisions. A branch that one site has lost stays withheld there until it is pushed again, and stalls
  that site's snapshots.

The tests are `SecretPurgeTest.lateBranchWithAPurgedBlobIsWithheldUntilItIsReplaced` and
`LostRevisionRepairTest.clonesOmitBranchesWhoseObjectsEverySiteHasLost`. Both were seen to fail.
