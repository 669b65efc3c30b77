# A backup during `site add` succeeded without the projects

**Found by** an independent tester, a model.

**Symptom.** `backup create` at a new site exited with 0 before the projects had arrived.

**Cause.** The check for a complete site knew rejoins and promotions, but an added site has no operation in its identity.

**Fix.** `MissingProjects.requireInitialCopy` refuses while a project that the site writes, and that precedes its admission, is incomplete. Read-only subscriptions are not checked.

**Cost.** At an added site, the plan and each shard of a backup read the state of all copies.

**Test.** `IncompleteProjectTest`.
