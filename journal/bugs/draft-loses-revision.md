# A pending review approved a later commit than its own

- **Found by:** A tester, which was a model.
- **Symptom:** A user saved a pending review of one commit and published a separate comment. After a push, submitting the pending review
  approved the new commit. So did a draft of only inline comments, and an empty `commit_id`.
- **Cause:** Any published review cleared a draft without a body, except for its comments. A draft without a revision got the current one.
- **Fix:** A separate review without a vote leaves such a draft unchanged, and remaining comments keep the revision. A draft without one
  takes the latest revision on which it starts a thread. An empty `commit_id` counts as omitted.
- **Test:** `DraftRevisionTest`.
- **Cost:** To approve a newer commit with older draft comments, an API client must name that commit.
- **Regression:** `legate review approve` then voted on the revision of an older draft, which a new tester, a model, showed. It now names
  the current one (`ReviewCommandTest.approvesCurrentRevisionDespiteOlderDraft`).
