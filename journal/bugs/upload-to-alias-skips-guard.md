# An upload to a provisional target undid a colleague's edit

**Found by** a tester (a model).

**Symptom.** A rebased copy of revision 1, pushed to `refs/for/NAME`, replaced a colleague's revision 2. In another order, every honest amendment was refused.

**Cause.** `RevisionGuard` compared the target as the pusher sees it with the stored name in each review, and so checked no review.

**Fix.** It gets the stored name.

**Test.** `AmbiguousNameTest.uploadToAProvisionalTargetIsComparedWithAColleaguesRevision`, which failed before the fix, on the refusal's reason.
