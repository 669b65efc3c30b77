# Push events lacked content without saying so

- **Found by:** An independent tester, which was a model.
- **Symptom:** A long commit message was cut without `truncated`. A new branch that reached `main` during a cut had no commits in its event.
  A read error of a few seconds lost an event's commits for good, and delayed merge when ready by five minutes.
- **Cause:** The mark was missing. `RefEvents` compared with the default branch at the time of rendering. `FailureIsolator` took every I/O
  error for permanent.
- **Fix:** A shortened message is marked. A new branch is compared with the default branch at the time of its push. Every consumer of the
  log retries an item with an I/O error for five minutes.
- **Test:** `WebhookContentTest.marksShortenedCommitMessage` and `listsCommitsOfNewBranchThatReachedMainDuringACut`;
  `FailureIsolatorTest.postponesItemWithReadErrorAndCountsItOnce`.
- **Cost:** Each event that stays unreadable delays its hook by five minutes. If the default branch and the new branch have different
  owners, their clocks decide which update came first.
