# `/commits/SHA/pulls` missed the review of a commit from a fast clock

- **Found by:** The developers, which were models.
- **Symptom:** A commit was dated more than seven days ahead. Once that date had passed, its review was missing from the answer.
- **Cause:** The search covers the reviews that changed since the commit was made, and trusted committers' clocks for that time: at first
  one, and then two.
- **Fix:** The bound comes from the nearest first-parent ancestor that a review's merge created, which has the time of a server's clock. Without
  one, the search covers all reviews, or uses the earliest date of 1,000 ancestors if the history is longer.
- **Open at first:** A review is missed if the commit and all those 1,000 ancestors are dated over seven days ahead. Searching every review instead
  would exceed the timeout of 20 s in large projects that only fast-forward (not measured). A merge commit that a user pushed counts from
  its merge at the latest, so a review that had it from a fast clock over seven days earlier is missed too (read).
- **Cost:** Each search reads up to 1,000 commits. A branch with an old base, or a history without merges, searches more reviews.
- **Test:** `CommitTimesTest`. `toleratesFastClocksInAllExaminedAncestors` was expected to fail.

**Fixed.** A revision or a direct merge stores whether it has a commit dated over a day ahead, and the search always includes those
reviews. `CommitTimes` is deleted (`FactsPredictorTest`). A direct merge from before the upgrade has no such mark for commits outside its
review.
