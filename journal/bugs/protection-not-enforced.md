# Accepted protection was not enforced

- **Found by:** An independent tester, which was a model.
- **Symptom:** `require_last_push_approval` was ignored with 0 required approvals, as were `dismissal_restrictions`,
  `bypass_pull_request_allowances` and misspelled options. The rebase method added a merge commit to a linear branch. A site
  administrator's `repo` token bypassed `restrictions`. A review could merge into a queue branch.
- **Cause:** `ProtectionInput` skipped unknown fields, `MergeBuilder` keeps all parents of a single commit, `ReviewUsers.mayMerge`
  ignored scopes, and only pushes checked the queue's prefix.
- **Fix:** A rule is refused if it enables anything that is not enforced. `MergeMethods` refuses that rebase. The exemption from
  `restrictions` needs the role of the request's credential, also for merge when ready. A review from or to a queue branch cannot be
  opened, and an existing one cannot merge.
- **Test:** `lastPushApprovalNeedsARequiredApproval`, `unknownProtectionOptionsAreRefusedUnlessDisabled`,
  `rebaseAddsNoMergeCommitToALinearBranch`, `siteAdministratorsNarrowTokenIsSubjectToRestrictions`, `reviewCannotTargetAQueueBranch` and
  `earlierReviewCannotMergeIntoAQueueBranch` in `MergeRuleEnforcementTest`.
- **The same mistake elsewhere:** A reader's approval counted if the account was a site administrator, whatever the token's scopes; that
  vote is now refused (`siteAdministratorsNarrowTokenCannotApproveAsAWriter`). A suggestion could exceed `max_blob_bytes`
  (`BlobLimitTest`). A rule for tags or with a set answered 404 at the path that had stored it (`ProtectionTest`).
- **Script:** The tester's script for queue branches opens such a review to set up its case, which is now refused.
- **Cost:** Scripts that enable such options must drop them. Rules that were saved earlier never stored them.
