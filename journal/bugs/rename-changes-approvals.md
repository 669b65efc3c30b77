# Renaming a branch changed which approvals counted

- **Found by:** Two independent testers, which were models.
- **Symptom:** After a rename of the source, its pusher could approve their own code and override CI, and the renamer's approval stopped
  counting. Nodes disagreed. Deleting and restoring the source had the same effect. After a rename of the target, no approval carried over.
- **Cause:** `Contributions` read only the history of the new name, where the rename looks like a push, and its cache ignored the name.
  `VoteCounter` compared the old and new names of the target.
- **Fix:** `SourceHistory` follows a branch through renames, and through a deletion if it was the review's source then. A rename records the former
  name; those of format 4 are found in the timeline, so only if the review was open. The cache key has the branch's state. `VoteCounter` takes the target's last name from the timeline.
- **Test:** The tests of renames and of a restored source in `MergeRuleEnforcementTest`.
- **Cost:** A check reads the review's timeline once more.
