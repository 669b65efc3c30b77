# A repeated purge was refused while its object was pruned

- **Found by:** A model that ran `SecretPurgeTest` on a busy machine.
- **Symptom:** The repeat of a purge got status 422, "not a blob or a commit of this project".
- **Cause:** The request first saw that the object still existed, and then read its type. The first request's purge pruned it in between.
- **Fix:** A repeat accepts a missing object at the second read too. **Cost:** none.
- **Test:** `SecretPurgeTest.repeatsOfAPurgeSucceedWhileItsObjectIsPruned` failed without the fix. Its first version passed, because each request spent most of its time on calls to the replica; it now runs in a cut.
