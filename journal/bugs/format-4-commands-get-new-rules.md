# Commands of format 4 were evaluated by the review rules of format 5

- **Found by:** The developers, which were models, by comparing the source with that of `9f4fdfa5`.
- **Symptom:** Shown on the state machine only. After [a power loss of all nodes and an upgrade](../format-upgrade.md), an acknowledged merge,
  upload or retarget of format 4 could be refused, and so lost. Every merge, vote, rename and request to merge when ready gave another
  record than a peer might hold. The nodes of one site cannot diverge, because they copy what another node has evaluated.
- **Cause:** Most of the new review rules and fields did not depend on the command's format.
- **Fix:** They do now: the blockers for targets and threads, the checks of uploads, renames and releases, the options of a stack, the
  order, summary and attention of a vote, the result of a check run's update, the flag for a queue's missed status, and the new fields.
- **Test:** `Format4CommandsTest`, seen to fail. It runs no old build and compares no bytes. The cases of releases, check runs, summaries,
  missed statuses and refused renames have no test.
- **Cost:** The state machine kept those conditions.
- **Replaced** in format 6, with its test: the nodes [refuse such an upgrade](../format-upgrade.md#format-6-refusing-the-inexact-case).
