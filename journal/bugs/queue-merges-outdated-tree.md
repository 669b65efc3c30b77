# The merge queue merged another tree than the review showed

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** A child deleted a file of its parent, and both were queued with the method `squash`. The child's merge kept the file.
- **Cause:** The child's commit was built while the parent was open. The parent's merge changed the child's diff, but not the base of its entry.
- **Fix:** A merge commits only the tree that its check has verified. The queue builds its first entry again if that has another tree.
- **Test:** `MergeQueueTest.entryIsRebuiltWhenItsParentsSquashChangesItsDiff`, seen to fail.
- **Cost:** Such a child is built and tested twice, and so are the entries behind it.
