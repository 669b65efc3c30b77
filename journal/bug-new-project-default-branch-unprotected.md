# Open: a project that is created in a cut keeps an unprotected default branch

- **Found by:** An independent tester, which was a model.
- **Symptom:** If a delegation covers `default_branch`, the creation answers 504 and the branch is never protected. This is a regression
  of [the fix for unclaimed delegations](bug-unclaimed-delegation.md), which stays because that bug was worse.
- **Cause:** `createProject` commits the catalog before `protectBranch`, which now needs the delegate and is not repeated.
- **Fix:** None that is tested. Add a protection rule for the branch.
- **Test:** None yet.
