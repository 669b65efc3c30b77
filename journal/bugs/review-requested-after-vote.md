# `review-requested:` matched after the reviewer had voted

**Found by.** An independent tester, a model.

**How it showed.** A search for `review-requested:@me`, which `gh pr status` makes, kept listing a review that the user
had approved.

**Cause.** The qualifier was an alias of `reviewer:`.

**Fix.** It matches the reviewers who have not voted since they were last asked, as `requested_reviewers` does.

**Cost.** Each node rebuilds its search index.

**Test.** `MergeStateReportTest.reviewIsRequestedUntilItsReviewerVotes`.
