# In a cut, a commit on an excluded branch escaped a ruleset

**Found by** a tester (a model).

**Symptom.** A ruleset covered all branches but `sandbox/**`. At a disconnected replica, a violating commit was pushed to `sandbox/try`, and then accepted on `topic`.

**Cause.** The first push was checked under its provisional name, but stored as `bangalore/sandbox/try`. The ruleset selects that name, so the branch's commits counted as checked.

**Fix.** A branch that was created with a provisional name is trusted only if the ruleset selects that name too. That costs one row for each trusted ref.

**Test.** `PushRulesTest.provisionalBranchWithAnExcludedNameExemptsNoCommit`, which failed before the fix.
