# The repeat of a file write named a commit that did not exist

**Found by** an independent tester, a model.

**Symptom.** A keyed `PUT contents/PATH` got 504 in a cut. Its repeat answered 201 with a `commit.sha` that no site had.

**Cause.** The route built a commit with the current time, and reported it although the first attempt's had been applied meanwhile.

**Fix.** A keyed file write reports the commit of the request's record. Suggestions, merges and `update-branch` already read their
result from the review. **Cost:** one more read.

**Test.** `RepeatedWriteTest.concurrentAttemptsOfAFileWriteReportTheCommitThatExists`.
