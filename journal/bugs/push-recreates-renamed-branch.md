# A push silently recreated a branch that a colleague had renamed

**Found by** a tester (a model), on real processes.

**Symptom.** After a colleague has renamed a branch, its author's next push creates the old name again. The review follows the new name and misses the
commit, and the push does not mention the rename.

**Cause.** A push that creates a branch does not look for a rename of that name.

**Fix.** While the renamed branch exists, a Git push that creates its former name is refused with the current name. That includes the alias of a provisional branch. These state their intent, and
still create the name: `-o new-branch`, `-o exclusive`, which `legate import` sends too, the API, a push that deletes the renamed branch, and a push by the user who renamed it.

**Rejected.** Redirecting the push: the clone would keep tracking a name that does not exist. Refusing only descendants of the renamed tip: a rebased branch would pass.

**Cost.** Unrelated work under the former name needs `-o new-branch` once. A push of a new branch reads its user's aliases twice more, and one of a name that was used before needs a read barrier.

**Tests.** `BranchNameDefectsTest.pushToABranchThatAColleagueRenamedNamesTheNewBranch`, which failed before the fix, `AliasDefectsTest.pushOfAnOldNameIsRefusedWhileTheRenamedBranchExists` and
`pushOfAProvisionalNameIsRefusedAfterAColleaguesRename`.
