# A clean rebase was refused when the target had part of a colleague's edit

- **Found by:** An independent tester, which was a model.
- **Symptom:** A user rebased a stack that contained a colleague's latest revision. The push was refused with "would replace revision".
- **Cause:** [`RevisionGuard`](rebase-undoes-newer-revision.md) recognized a rebase by an empty comparison of the revisions. That
  comparison also shows lines that the target has gained.
- **Fix:** A commit is also a rebase if replaying the revision on its parent gives its files, as for approvals.
- **Test:** `StackUploadTest.acceptsRebaseOntoATargetThatHasPartOfAColleaguesEdit`.
- **Cost:** One merge in memory for each comparison that is not empty, only in reviews that others have revised.
