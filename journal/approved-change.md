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
- **A rename is the target's.** If the target lacks the change's base, the rename must also appear from the head's merge base, or from a parent's merge.

An approval also holds in two cases where the direct replay fails:

| Case | Why it is safe |
|---|---|
| The target has the approved base, has gained some approved commits, and has then edited them | The approved part did reach the target, and the later edit had its own review. |
| The revision's base is in the target, and the two changes replay into each other | The reverse replay shows that no part was absorbed. |

## Options that we rejected, without building them

| Option | Why not |
|---|---|
| Compare patch IDs | They match a hunk that has moved. |
| Require the merge's paths to be among the approved ones | It ends the approval at every rename by the target. |
| Ignore all attributes | Two entries in a changelog would always conflict. |
| Only the direct replay | It would undo a revert by the target, which `SquashedParentTest` forbids. |

## Limits

- The report of a stack does not predict this check for its upper reviews. The stack's merge applies it, and refuses as a whole.
- A hunk applies wherever Git's three-way merge puts it, so a dropped parent can change what its surroundings mean.
- A rename counts as the target's wherever its history has it, also if a merged branch moved a file and moved it back.
- `ChangeVerifierTest` tries 600 seeded histories with dropped parents, former targets, renames and unions against a model. It has no merge commits.
