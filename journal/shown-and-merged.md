# What is merged is what was shown

Each problem below was reported against `f27a6de`. `ShownChangeTest` and `DiffServiceTest` keep the inputs.

## The diff between two revisions

The diff compared the two heads and hid the target's edits. An author who rebases and keeps their own file has equal heads, so the
diff was empty while the merge reverted the target's fix.

| Option | Result |
|---|---|
| Replay the old revision on the new base, and compare with that | Exact without conflicts, but this input is a conflict. The old side would be a file that no commit has, so no comment could refer to it. |
| Fall back to the new base if the edits overlap | An ambiguous alignment, as among repeated lines, can revert an edit without overlapping it. |
| Fall back unless every edit of the target is found between the heads | Chosen. It also covers renames, modes, binary files, additions and deletions. |

The cost is that a file with a resolved conflict shows all of the review's edits again. A Viewed mark now stores the revision and its
base, and holds while this diff omits the file, so the two cannot disagree. A patch ID would also match a hunk that has moved.

## A target that moves

A revision's base came from the target's tip at the upload. It now follows the target. That alone would let a page opened before a
force push, or merge when ready, bring back the dropped commit, so such a merge is also refused until a new revision. Votes and
comments store their base: the target can gain a commit, the rest be approved, and the target lose the commit again.

## A deleted source branch

Deleting a branch made each of its reviews a lease scope of its own, so a reopened review ignored the branch. The first design moved
the lease back on reopening, which needs two leases at one site and races with recalls. But a branch's lease row outlives the branch,
so detaching was never necessary. Removing it also stopped a deletion from rewriting every review that the branch ever had.

## Statuses

Refusing an author's status when it is written does not work, because two sites accept statuses independently. The merge decides.
Ignoring all statuses of pushers was a wrong guess: a CI account that pushes a formatting fix is a pusher, and its failure must count.

## Resolved threads

Comparing timestamps would still hide a reply that was written first and arrived later. A resolution stores the number of comments
that its site had, and holds while the thread has that number.
