# Open: pruning changes reviews

**Found by:** an independent tester, a model.

**Symptom:** After pruning, a review whose base was dropped can merge, an approval can stop counting, and a merged review can show
no changes.

**Cause:** `RevisionRanges` and `Contributions` read former tips that no ref retains, and substitute a result when those are
missing.

**Fix:** None was attempted, for lack of time.

**Test:** None yet.
