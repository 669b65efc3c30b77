# A rescued comment named a revision that its review lacked

**Found by** an independent tester, a model.

**Symptom.** After a retired site returned, listing the review's comments answered 404. After the next push, the comment named that other
commit.

**Cause.** `ReviewRescue` saves a late revision of a branch review only as a rescue ref, but kept the revision number of its comments.

**Fix.** A comment on a revision that the two sites do not share becomes a general comment, whose first line names the file, the line and
the rescue ref. A queued request for changes moves to the last shared revision.

**Cost.** Such comments lose their threads. Comments that an earlier release rescued are not rewritten.

**Test.** `ReviewRescueTest.rescuedCommentNamesARevisionOfItsReview`.
