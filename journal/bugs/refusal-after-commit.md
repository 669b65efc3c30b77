# A request was refused after it had committed

**Found by** the history checker, in a run on a starved machine.

**Symptom.** The deletion of a project and the grant of a lease got 503 "no working majority", and both had taken effect.

**Cause.** A handler reads its result after its write. If the site loses its majority in between, that read throws a refusal.

**Fix.** A request's task records each commit, and `Dispatcher` turns a later `unavailable` or `overloaded` into an unknown outcome
for every route. **Cost:** none.

**Test.** `StaleCatalogTest.refusesNoWriteThatCommittedBeforeTheSiteLostItsMajority`.
