# A project's audit log omitted some flagged writes

- **Found by:** An independent tester, which was a model.
- **Symptom:** During a cut, a removed user resolved a thread, which unblocked a merge. The project's audit log had no entry.
- **Cause:** `AuditEvents` describes only some kinds of change, and the log dropped every entry without events, even a flagged one.
- **Fix:** A flagged entry names the kind of each change that has no event (`AuditEntries`). The first fix did so only in an entry without
  any event. Another tester, a model, then saw a resolution listed only as `site.restore`, which shares a restored site's first record.
- **Cost:** Flagged entries also name internal changes, such as `numbers`.
- **Test:** `AuditThroughCutTest.flagsThreadResolutionOfSuspendedUser`, and `AuditEntriesTest`, which was seen to fail.
