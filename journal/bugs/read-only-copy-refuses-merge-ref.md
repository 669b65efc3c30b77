# In a cut, a read-only copy refused a fetch of `refs/pull/N/merge`

**Found by** a tester, a model.

**Symptom.** `git fetch` failed with "the project is owned by frankfurt", unless somebody had fetched that merge before the cut.

**Cause.** The fetch stores the merge commit with a record, which a read-only copy must forward.

**Fix.** If the forward fails, the site stores the objects without a record. The project counts such payloads, and a prune that was planned before one is refused,
because it could drop an object that the commit needs.

**Rejected.** Serving the commit from a quarantine: Git's second request names only its ID, and can reach another node.

**Cost.** The next prune drops the commit, so a fetch that spans that prune must be repeated. Other sites know the ID only once the ref is fetched there.

**Tests.** `ReadOnlyCopyTest.mergeRefIsFetchedInACut`, which failed before the fix, and `PruneTest.localObjectsRefuseAPlannedPruneAndTheNextOneDropsThem`.
