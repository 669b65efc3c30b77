# Pages stated untrue things, or ended in an error

- **Found by:** An independent tester, which was a model.
- **Symptom:** Links lost their range of lines. A token silently got a shorter lifetime. The toolbar counted viewed files that it did not
  show. A vote on an earlier revision took its voter out of the attention set. The merge box suggested merge when ready after it was chosen.
  The sites page listed only 10 projects without saying so, and called itself outdated after one was deleted. Several clicks led to an
  error: credentials without the scope `user`, flagged entries in a cut, a clone URL, the history of an empty project, removing oneself, and
  changes to an archived or deleted project. An owner could be listed as a reader, `HEAD` could be the default branch, a plain `git push`
  failed after the commands of an empty project, and every publication warned about a reply to a deleted thread.
- **Cause:** Each page had omitted that case.
- **Fix:** Each is corrected, stated or no longer offered. A viewed mark follows the target's rename of its file. The text of a reply to a
  deleted thread appears only as an excerpt in one warning.
- **Test:** `PageStatementsTest`; `CodeNavigationTest.keepsRangeOfLinesThroughSignInBlameAndPermalink`;
  `UnsentTextTest.asksOnlyOnceAboutReplyToDeletedThread`; `ShownChangeTest.viewedMarkFollowsARenameByTheTarget`;
  `PrintedCommandTest.plainPushWorksAfterTheCommandsOfAnEmptyProjectOnAnotherBranch`;
  `ReviewStateMachineTest.voteOnEarlierRevisionLeavesItsVoterInTheAttentionSet`. The changes of wording have no test.
