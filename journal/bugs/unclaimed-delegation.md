# A change of settings in a cut stopped a project's replication

**Found by** an independent tester, a model.

**Symptom.** `gh-*` was delegated to the replica. During a cut, the replica took the project's first `gh-…` branch, and the primary enabled
the merge queue. The replica then stopped the project with `frankfurt set the lease of refs/heads/gh-readonly-queue, which bangalore owns`,
and `legate site resume` failed on the same record. Selecting a default branch in a delegated scope did the same.

**Cause.** `DelegationView` had its own list of the names that a command reserves. It lacked the queue's branches and the default branch's
rule, so the primary set a first row without the delegate's claim.

**Fix.** The handler and the check both use `Protection.listReservedPatterns`. A replica accepts such a row in a record of format 3 or 4,
and a site resumes, once, each stream that an earlier release stopped. If the replica also wrote the reserved name itself, the two histories
conflict and the project stops again; see [two histories](rollback-reuses-numbers.md).

**Cost.** In a cut, the primary refuses these two changes if an unclaimed delegation of a replica covers the names.

**Tests.** `DelegationsTest`, and `SimulationTest.keepsPromisesWhileSettingsChangeAroundADelegation`, which changes rules, queues and
default branches around six delegated scopes under faults. It is a separate schedule, so the pinned seeds keep theirs.
Its seeds 458 and 1867 found a third case, a queue branch that is created without a queue, which now needs the claim too.
