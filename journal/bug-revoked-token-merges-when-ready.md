# Open: a revoked token merges through merge when ready

- **Found by:** An independent tester, which was a model.
- **Symptom:** The primary revoked a token in a cut. The token requested merge when ready at the replica, and the primary merged after
  the cut.
- **Cause:** `AutoMergeWorker` builds an actor without an `Authorization`, so only the user's permission is checked.
- **Fix:** Not attempted yet. The request must store its credential's ID.
- **Test:** None yet.
