# After a rescue, `git pull` merged another user's branch

**Found by** a tester, a model.

**Symptom.** A partitioned former primary and the promoted site both created one branch name. After the rejoin, the orphan's author pulled the other user's branch, and the next push updated it.

**Cause.** The orphan became a rescue ref, and its author's clone still tracked the name.

**Fix.** `RescueAliases` gives everybody who pushed the orphan an alias that hides the other branch. On processes, the fetch then fails and both a plain and a forced push are refused, at both sites.

**Cost.** A user who only fetched the orphan gets no alias, and nobody has one before the rescue.

**Tests.** `RescueAliasesTest`, `RescueAuthorityTest.authorOfAnOrphanedBranchReachesNoOtherBranchOfThatName`.
