# A claim between two batches of a rescue truncated a provisional branch

**Found by** a tester, a model.

**Symptom.** A retired replica had created a branch in a cut, and pushed it again 450 writes later. After the rejoin the branch had only the first push, and its review was detached.

**Cause.** The first batch restored the alias, and the primary claimed the name at once. The later orphans name the stored branch, which no longer existed.

**Fix.** `ClaimPlan` skips a replayed branch until its site is admitted to the project, which follows the last orphan.

**Cost.** If the rejoin is abandoned, the branch keeps its stored name until somebody pushes it.

**Test.** `RescueAliasesTest.claimOfAReplayedBranchWaitsForTheAdmissionOfItsSite`.
