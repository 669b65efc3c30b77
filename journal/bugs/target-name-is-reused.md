# A review confused its target with another branch of that name

- **Found by:** A tester, which was a model. Two earlier fixes had each covered one case.
- **Symptom:** A review of a deleted target moved to `main`, with its approval, when a later branch of that name merged. An approval also
  survived a retarget because an earlier branch had been fast-forwarded. After a rename in a cut, a review merged into a new branch with
  the former name.
- **Cause:** `TargetSuccessors`, `VoteCounter` and the rename identified a target by its name.
- **Fix:** A revision records the version of its target's ref. `BranchLifetime` follows the ref's history from there, through renames and
  restorations, and all three use it. A review cannot merge into another branch of that name until it gets a revision for that branch.
  For older revisions the version is inferred from the tip and the time.
- **Regressions:** A tester, also a model, found two in that fix. An approval passed to `main` after a force push replaced the target's
  commits, because the fix had removed the ancestry check; it is back. And a review ignored the merge of its restored target, then merged
  into that obsolete branch. It now follows a review of the deleted tip or a reopened review, and any other merge blocks it.
- **Replaced parent:** An approval also passed to `main` if the replaced tip had been a head of the target's review. Only the approved diff
  could merge, but into a branch that the voter had not chosen. That head's change must now share a file with the merged one,
  or give it in a clean rebase, which can follow a rename. An amendment
  replaces all commits too, so commits cannot tell the two apart.
- **Test:** `ReusedTargetNameTest`.
- **Cost:** Three optional fields in the format. A review whose target is deleted and created at another commit needs a push or a retarget,
  and new approvals, unless the target's review is reopened.
  A restored target looks like an unrelated branch from the same commit, so its reviews follow only the merge of a
  review from before the deletion or of the deleted tip.
  Counting an approval after a retarget reads the old target's updates since the approved revision.
- **Format 4:** It did not mark a recreated ref, so its reviews could still merge into the later branch. For a revision of that format,
  each check now reads the target's updates since the revision. Such a review does not move to its former target's successor by itself:
  it is blocked until a push or a retarget. `Format4CommandsTest.reviewCannotMergeIntoABranchThatTookItsTargetsNameInFormat4` was seen to fail.
