# A merge overtook an unresolved thread

**Found by.** An independent tester, a model.

**How it showed.** While a backlog drained, a merge succeeded although the requesting replica listed an unresolved
thread as a blocker.

**Cause.** The rule was in `MergeChecker`, but a merge's read set is traced through `MergeRules`. Comments and
resolutions therefore stayed in the backlog.

**Fix.** The rule is in `MergeRules`, so the state machine also checks it when it commits the merge.

**Cost.** Under that rule, committing a merge reads the headers of the review's comments.

**Test.** `DependenciesTest.mergeDependsOnThreadsIfTheyMustBeResolved`.
