# Open: merge when ready acts on a queued approval that a veto had replaced

- **Found by:** An independent tester, which was a model.
- **Symptom:** In one cut, a voter queued an approval and then a veto. When the link returned, the primary merged.
- **Cause:** Not confirmed. Each queued vote is now a record of its own, so the approval probably arrives first, and the merge does not
  wait for the rest of the backlog. That would be a regression of [the fix for erased votes](bug-queued-vote-erased.md).
- **Fix:** None yet. A merge that first hears from every site should prevent it.
- **Test:** None yet.
