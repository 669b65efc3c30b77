# Partly open: pages stated untrue things, or ended in an error

- **Found by:** An independent tester, which was a model.
- **Symptom:** Links lost their range of lines. A token silently got a shorter lifetime. The toolbar counted viewed files that it did not
  show. The sites page listed only 10 projects without saying so, and called itself outdated after one was deleted. Several controls led to
  an error: credentials without the scope `user`, flagged entries in a cut, the history of an empty project, removing oneself, and changes
  to an archived or deleted project. An owner could be listed as a reader, `HEAD` could be the default branch, and a plain `git push` failed
  after the commands of an empty project.
- **Cause:** Each page had omitted that case.
- **Fix:** Each is corrected, stated or no longer offered. Still open, without a test: a viewed mark does not follow a file that the target
  renamed; a vote on an old revision removes its voter from the attention set; the merge box suggests merge when ready after it was chosen,
  and shows a queue's status as both missing and passed; an unsent reply to a deleted thread stays in the warning before publishing; a clone
  URL answers 404 in a browser.
- **Test:** `PageStatementsTest`, `CodeNavigationTest.keepsRangeOfLinesThroughSignInBlameAndPermalink` and
  `PrintedCommandTest.plainPushWorksAfterTheCommandsOfAnEmptyProjectOnAnotherBranch`. The changes of wording have no test.
