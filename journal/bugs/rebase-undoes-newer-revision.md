# Uploading a rebased stack undid a colleague's newer revision

- **Found by:** An independent tester, which was a model.
- **Symptom:** Alice built on revision 1 of Bob's review, and Bob uploaded a fix. Alice rebased and pushed with `ready,auto_merge`. Bob's
  review got the old content back, and merged without the fix.
- **Cause:** `UploadHandler` recognized an earlier revision only by its commit ID, and applied the push's options to every review that it
  updated.
- **Fix:** `RevisionGuard` compares content. If a colleague made a review's last edit after revision 1, a rebase of an earlier revision
  leaves the review as it is, or is refused as the tip. Any other edit below the tip is refused. The review's owner refuses if it has a colleague's revision
  that the guard has not seen. Options skip colleagues' reviews below the tip.
  A second tester found that the pusher's own later edit disabled the check; it now applies to the last edit by a colleague.
- **Test:** `StackUploadTest`, and `ReviewStateMachineTest.uploadKeepsARevisionThatItsNodeHadNotChecked`.
- **Cost:** To edit a commit on top of a colleague's edit, or to resolve its conflict, push it as the tip before the rest of the stack. The
  check costs diffs only for reviews that others have revised.
