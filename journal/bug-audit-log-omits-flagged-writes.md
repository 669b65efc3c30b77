# A project's audit log omitted some flagged writes

- **Found by:** An independent tester, which was a model.
- **Symptom:** During a cut, a removed user resolved a thread, which unblocked a merge. The project's audit log had no entry.
- **Cause:** `AuditEvents` describes only some kinds of change, and the log dropped every entry without events, even a flagged one.
- **Fix:** A flagged entry that would have no events names the kind of each change (`AuditEntries`).
- **Cost:** None.
- **Test:** `AuditThroughCutTest.flagsThreadResolutionOfSuspendedUser`.
