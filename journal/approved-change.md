# What is merged is what was approved

## The problem

An approval carried over if its change, replayed on the new revision's base, gave that revision. The uploader chooses both bases. Testers, which were
models, used that to [add code](bugs/union-carries-approval.md), to [edit another file](bugs/merge-follows-dropped-move.md) and to
[drop an edit](bugs/approval-holds-for-a-part.md). The queue also [merged an outdated tree](bugs/queue-merges-outdated-tree.md).

## The invariant

`MergeChecker` computes the merged tree on the real target. `ChangeVerifier` compares it with the shown diff, and with the diff of each approval that
saw another one. `MergeExecutor` commits only that tree, for a direct merge, each member of a stack and the queue.

A tree is the result of a change if replaying the change on the target gives it, with two restrictions:

- **A union has only the two sides' edits.** Both must have replaced every line of the conflict, as when both append to a changelog.
- **A rename is the target's.** Unless the target had the content of the change's base, the rename must also appear from a former tip, or lead to a path
  that is new since that base arrived.

An approval also holds in two cases where the direct replay fails:

| Case | Why it is safe |
|---|---|
| The target has the approved base, has had the content of some approved commits, and has then edited them | The approved part did reach the target, and the later edit had its own review. |
| The target has had the content of the revision's base, and the two changes replay into each other | The reverse replay shows that no part was absorbed. |

Ancestry does not prove that the target had a commit's content. Our first version assumed it, and [lost an edit](bugs/approval-survives-discarded-commit.md)
and [followed a hidden move](bugs/approval-follows-hidden-move.md). `TargetHistory` finds the update of the branch that brought the commit, by a binary search of the
ref's history or from a review's merge. The commit must be that update's new tip, or the tip must have its edits and its merge base must pass the same test.

## Options that we rejected, without building them

| Option | Why not |
|---|---|
| Compare patch IDs | They match a hunk that has moved. |
| Require the merge's paths to be among the approved ones | It ends the approval at every rename by the target. |
| Ignore all attributes | Two entries in a changelog would always conflict. |
| Trust the target's first parents | The method `rebase` puts a review's inner commits there. |
| Trust only tips | A branch that merged with a merge commit was never a tip. |
| Only the direct replay | It would undo a revert by the target, which `SquashedParentTest` forbids. |

## Limits

- The report of a stack does not predict this check for its upper reviews. The stack's merge applies it, and refuses as a whole.
- A hunk applies wherever Git's three-way merge puts it, so a dropped parent can change what its surroundings mean.
- Where [no recorded history](bugs/approval-trusts-new-branch.md) precedes a branch's first tip, as after an import, a file's move among that tip's first parents counts as the target's, even if the next commit undid it.
- An approval ends if one update of the target brings some of its commits and also edits their lines, even without bad intent.
- `ChangeVerifierTest` tries 600 seeded histories with dropped parents, former targets, renames and unions against a model. Only its examples have merge commits.
