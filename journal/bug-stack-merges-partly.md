# Open: stack merges partly

**Found by:** an independent tester, a model.

**Symptom:** A stack can merge in part: under `strict`, for lack of memory, or after a concurrent change.

**Cause:** Each review merges separately, and `StackChecker` does not predict that a child will be behind. Only the case of
`strict` has a test.

**Fix:** Not attempted yet.

**Test:** `StackMergeTest`, expected to fail.
