# An invalid review option refused only part of a push

**Found by** an independent tester, a model.

**Symptom.** `git push -o private HEAD:refs/for/main HEAD:backup` published the commit as `backup`. A misspelled option refused a
new branch, but the deletion in the same push applied.

**Cause.** Options were parsed for each ref, and not at all for deletions and tags.

**Fix.** `ReviewUploads.checkOptions` checks the options and every `%` suffix once, before any ref. A failure refuses the whole
push.

**Cost.** None.

**Tests.** `ReviewPushTest.invalidReviewOptionRefusesEveryRefOfThePush`.
