# Branch names such as `refs/heads/main` and `HEAD` are accepted (open)

**Found by** a tester (a model), on real processes.

**Symptom.** A push can create a branch or tag whose name starts with `refs/`, which then blocks pushes to `main` or opens the wrong review. A rename
accepts `HEAD` and `-x`.

**Likely cause.** `PushHandler` checks the syntax of the full ref, but not Git's further rules for a branch's name.

**Fix.** No fix tried.

**Test.** `BranchNameDefectsTest.refusesBranchWhoseNameIsAnotherBranchesRef` and `refusesRenameToHead` are expected to fail.
