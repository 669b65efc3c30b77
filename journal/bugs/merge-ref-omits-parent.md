# `refs/pull/N/merge` omitted a stack's open parent

- **Found by:** An independent tester, which was a model.
- **Symptom:** CI that built the ref tested the child without its parent's files, a tree that no merge gives.
- **Cause:** `MergePreviews` replayed only the head on the target.
- **Fix:** The preview merges the open parents first, with the same `StackBuilder` as the check before a stack merge.
- **Test:** `StackMergeTest.mergeRefHasTheTreeThatMergingTheStackGives`.
- **Cost:** A fetch of the ref runs one merge for each open parent, and finds no ref if one of them conflicts.
