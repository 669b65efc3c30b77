# Updating a check run hid a newer failure, or lost another update

**Found by.** An independent tester, a model.

**How it showed.** A `PATCH` of an older run made it the status that counts, so a review merged over the newer run's
failure. Of two concurrent updates of different fields, one was usually lost.

**Cause.** The route read the run, changed it, and appended the result as the newest status.

**Fix.** The state machine applies the fields of an update, at the site that created the run. The new version replaces
the run's row, so runs count in the order of their creation. `filter=all` lists the older runs too.

**Cost.** Format 5. An update at another site than the run's is forwarded, and is refused during a cut. `/statuses`
lists only the latest version of a run.

**Test.** `SupersededResultTest.updateOfOlderRunKeepsNewerFailure` and `concurrentUpdatesOfRunKeepBothFields`.
