# An invalid CODEOWNERS line merged, and then blocked its own repair

- **Found by:** The developers, which were models.
- **Symptom:** After a review added an invalid line, no review could merge. With `enforce_admins`, no push could repair the file either.
- **Cause:** `MergeChecker` validated only the target's file, and applied its errors to every review.
- **Fix:** A review that changes the file is blocked if the merged file is invalid. One that changes nothing else may repair an invalid
  file. An invalid line that may cover a path stands for an administrator as its owner, so a repair waives no approval.
  The tester's script merges an invalid line to set up its case, which is now refused.
- **Test:** `reviewCannotMakeCodeOwnersInvalid`, `invalidCodeOwnersBlocksEveryReviewButItsRepair` and
  `repairNeedsAnAdministratorIfAnInvalidLineMayOwnTheFile` in `MergeRuleEnforcementTest`.
- **Cost:** The file is parsed twice for a review that changes it.
