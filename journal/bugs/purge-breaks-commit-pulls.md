# A purge made `/commits/SHA/pulls` answer 500

- **Found by** an independent tester, a model.
- **Symptom:** after the purge of a commit on which a review was based, the route failed for unrelated commits.
- **Cause:** `CommitReviews` read a revision's recorded target tip, which was pruned.
- **Fix:** it lists a review's commits as the other readers do.
- **Cost:** none.
- **Test:** `SecretPurgeTest.reviewsOfACommitAreListedAfterAnotherReviewsBaseWasPurged`.
