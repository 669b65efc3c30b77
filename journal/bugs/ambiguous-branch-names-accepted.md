# Branch names such as `refs/heads/main` and `HEAD` were accepted

**Found by** a tester (a model), on real processes.

**Symptom.** A push can create a branch or tag whose name starts with `refs/`, which then blocks pushes to `main` or opens the wrong review. A rename
accepts `HEAD` and `-x`.

**Cause.** `PushHandler` checks the syntax of the full ref, but not Git's further rules for a branch's name.

**Fix.** `PushHandler`, through which pushes, renames and the API create refs, refuses a new branch or tag that is named `HEAD` or starts with `refs/` or `-`. It also refuses `refs/refs/…`,
which Git matches in the same way. Existing refs can still be updated, renamed and deleted, and an import keeps its names.

**Cost.** None.

**Tests.** `BranchNameDefectsTest.refusesBranchWhoseNameIsAnotherBranchesRef`, `refusesRenameToHead` and `AliasDefectsTest.ambiguousNameIsCreatedOnlyByAnImportAndStaysWritable`. All failed before the fix.
