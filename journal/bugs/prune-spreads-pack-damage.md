# One damaged bit on the leader made every node prune a branch

- **Found by** an independent tester, a model.
- **Symptom:** after the type bit of a tip's pack entry flipped on the leader, or its index sector was zeroed, the next prune deleted
  the branch's history on all nodes, including those with intact files.
- **Cause:** the planner took a root's type from an unverified header, and skipped a root that it could not find. The other nodes
  trusted the plan.
- **Fix:** the planner verifies the indexes and hashes each root. `RefCheck`, a second walk with its own list of refs, must find every
  ref complete without the planned objects. Each copy repeats that walk before a repack removes pruned bytes, and withdraws the
  tombstones of objects that a ref needs. A missing object ends the job, and the node copies the project's objects from another node.
- **Cost:** one more walk of the project on the leader and on each copy, for each prune that drops something. A project with an
  incomplete ref is neither pruned nor purged until the ref is repaired.
- **Tests:** `DamagedPackTest`, `PruneTest.copyKeepsWhatItsRefsNeedDespiteAWrongPlan`, `MaintenancePropertyTest`.
