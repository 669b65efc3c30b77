# A project that was created in a cut kept an unprotected default branch

- **Found by:** An independent tester, which was a model.
- **Symptom:** If a delegation covered `default_branch`, the creation answered 504 and the branch was never protected. This was a regression
  of [the fix for unclaimed delegations](unclaimed-delegation.md).
- **Cause:** A second command protected the branch. It needed the delegate, and nothing repeated it after a cut or a crash.
- **Fix:** The project's first record protects the branch. No site can claim a scope before that record, and `ProjectInitializer` repeats it.
- **Cost:** A creation is refused if `default_branch` is in a replica's `SITE/` scope or has more than 255 characters. Both answered 504.
- **Test:** `DelegationTest.projectThatIsCreatedInACutProtectsADelegatedDefaultBranch`.

**Superseded.** Delegations are [no longer created](../provisional-branches.md#what-it-replaced), so `DelegationTest` is gone. `DelegationsTest` covers the stored ones.
