# Reverts, cherry-picks and created labels

## What a revert undoes

| Option | Verdict |
|---|---|
| The target's change from before the merge to after it | Wrong for a stack or a direct push, where that range has other reviews too. A purge can also remove the earlier tip. |
| Each commit in turn | Needs a choice of parent for merges, and differs between the three merge methods. |
| **The review's stored diff, as one commit** | Chosen, and the only one built. It is what reviewers saw, and the same for every method. |

The commit goes to a new branch with a review, through the code of any other write of a ref. So protection, rulesets and provisional names apply, and it works in a cut.
The branch's name has a hash of the request's ID, so a repeat finds it again.

The first version cherry-picked any review. An independent tester (a model) had a colleague pick an unapproved review, and its author then approved and merged their own code.
Carrying the contributors over would need a new stored fact, so only merged reviews are picked.

## Where a created label is stored

Any name was already a label, but `gh pr edit --add-label` accepts only names from the project's list. A record of the project would let `gh label create` work in a cut, but needs a merge rule, a rescue and
a snapshot. We put the labels into the project's row of the catalog instead. That needs the primary, and every request reads that row, hence the limit of 200. The REST API still adds any name in a cut.

`gh` 2.102 ran `pr revert`, `repo create`, `repo list` and `label create` once. The suite has Debian's 2.23, which lacks `pr revert`, and sends that request with `gh api`.
