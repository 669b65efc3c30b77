# After a collision, `push --prune` deleted the user's own branch

**Found by** a tester (a model).

**Symptom.** `git push --prune` from an up-to-date clone deleted the branch and closed its review. A second `git push --mirror` reset the branch to its earlier commit.

**Cause.** The user sees one branch as `fix` and as `bangalore/fix`. Git deletes or resets the name that its clone lacks or has not updated.

**Fix.** A push of the alias's owner is refused if it deletes the stored name, or resets it to an earlier value of the branch. The message has both names. Other pushes to the stored name work as before.

A second tester (a model) broke that: after the `git branch -m` that Legate prints, the clone lacks the alias instead, and `--prune` deleted that. So a push can now delete a collided branch under neither name.

**Rejected.** Hiding the stored name from pushes, as for a provisional branch. Git would then send each push to that name as a creation, so a CI job with the creator's token could no longer push to the name that its webhook reported.

**Limit.** A mirror whose copy of `fix` is the outdated one still resets the branch. That is indistinguishable from a deliberate force push.

**Cost.** Such a branch is deleted on its page, through the API, or after dismissing the alias. A forced update or deletion of a branch reads one more row.

**Test.** `AmbiguousNameTest.pushesThatSynchronizeAllRefsNeitherDeleteNorRevertACollidedBranch`, which failed before the fix.
