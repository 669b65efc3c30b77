# The repeated event of a purged revision raised an alert

- **Found by:** A model, with a script: a review, a force push, a purge of the first revision's blob, a restore and a rejoin.
- **Symptom:** The restored site logged `Consumer failed` for the `pull_request` event, and `LegateConsumerFailing` fired. The event was sent as truncated.
- **Cause:** The record names the original commit, which the purge had pruned. Push events expected that, and review events did not.
- **Fixed:** A missing object truncates a review's event without an alert. `PurgedRevisionEventTest` failed before.
