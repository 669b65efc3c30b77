# A rescued comment names a revision that its review lacks (open)

**Found by** an independent tester, a model.

**Symptom.** After a retired site returns, listing the review's comments answers 404. After the next push, the comment names that other
commit.

**Cause.** `ReviewRescue` saves a late revision of a branch review only as a rescue ref, but keeps the revision number of its comments.

**Open.** Not attempted, for lack of time. Such a comment should lose its anchor and name the rescue ref.

**Test.** `ReviewRescueTest` is expected to fail.
