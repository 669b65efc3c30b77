# Open: protection not enforced

**Found by:** an independent tester, a model.

**Symptom:** `require_last_push_approval` is ignored with 0 required approvals, the rebase method can add a merge commit to a
linear branch, a site administrator's `repo` token bypasses `restrictions`, and a review can target a queue branch.

**Cause:** `ProtectionInput` accepts the option, `MergeBuilder` keeps all parents of a single commit, `ReviewUsers.mayMerge`
ignores scopes, and only pushes check the queue prefix.

**Fix:** None was attempted, for lack of time.

**Test:** `lastPushApprovalNeedsARequiredApproval`, `rebaseAddsNoMergeCommitToALinearBranch`,
`siteAdministratorsNarrowTokenIsSubjectToRestrictions`, `reviewCannotTargetAQueueBranch` in `MergeRuleEnforcementTest`, expected
to fail.
