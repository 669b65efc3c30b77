# `/commits/SHA/pulls` missed the review of a commit from a fast clock

- **Found by:** The developers, which were models.
- **Symptom:** A commit was dated more than seven days ahead. Once that date had passed, its review was missing from the answer.
- **Cause:** The search covers the reviews that changed since the commit was made, and trusted one clock for that time.
- **Fix:** It uses the earliest date from the commit to its nearest first-parent ancestor by another committer, among at most
  1,000. If the history has none, it searches all reviews.
  A review can still be missing if both committers' clocks were more than seven days ahead. Searching
  every review each time would exceed the timeout of 20 s in large projects (not measured).
- **Cost:** A branch with an old base, or a history with one committer, searches more reviews.
- **Test:** `CommitTimesTest`. `toleratesTwoCommittersWithFastClocks` is expected to fail.
