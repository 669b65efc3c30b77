# A branch under a sealed site's prefix became the default branch

- **Found by:** `FailoverHistoryTest`, in one of four runs, as "A pinned lease moved without an accepted request".
- **Symptom:** A project was created between a promotion and the lost site's rejoin. Its first push, `bangalore/copied`, became the default branch and was
  protected, so it stayed with the primary inside Bangalore's prefix.
- **Cause:** `DefaultBranches` reserved the names of `Federation.sites()`, which omits sealed sites. A retirement used to be permanent.
- **Fix:** It reserves the name of every site in the catalog.
- **Wrong guess:** That the admission had failed to return the branch. The history showed a refused deletion, "is protected".
- **Test:** `PartitionedPrimaryTest`, added after the fix.
- **The same mistake elsewhere:** The callers of `Federation.sites()` and `Topology.listActiveSites()` were read. A lease default for a sealed site was refused
  in each project that was created meanwhile, and stored as applied; it now waits for the admission. The email settings took the first site for the primary.
  Revocations, purge states and local suspensions omit a sealed site from their reports, which is right for one that never returns.
