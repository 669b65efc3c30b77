# Open: deploy key stops merge queue

**Found by:** an independent tester, a model.

**Symptom:** A deploy key's request to merge when ready stops every merge queue of the project until someone cancels it.

**Cause:** `MergeQueue` finds no account for the key, and the refusal ends each pass.

**Fix:** Not attempted yet.

**Test:** `MergeQueueFailureTest`, expected to fail.
