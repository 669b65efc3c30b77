# The history checker with short retention

No check found that [pruning deleted live refs](bugs/prune-drops-live-refs.md): no run outlasted a retention period, and no two refs
shared a commit. `--short-retention` adds both, with renames and purges. Ref histories are not trimmed, so the existing checks apply.

| Decision | Why |
|---|---|
| At the end, each project abandons a commit, and every node must prune it | An earlier run with short retention could not tell whether a prune had run. Once that commit is gone, all earlier records are trimmed, and only refs retain objects. |
| Clients start a repeat only within 3 s | A request ID expires with `cluster.payloadRetention`. A fault that holds a request for longer than 12 s can still cause a false duplicate. |
| No webhooks | An event is delivered only while its record is retained. |
| CI's schedule has no cuts | With a cut about every 15 s, recoveries took up to 107 s and more, too close to the limit of 180 s. |

**Result.** With the `PrunePlanner` of `9f4fdfa5` and `RefCheck` disabled, one run reported that the restored site did not recover. Its
peer's replication had stalled on `MissingObjectException`. With the fix, `ShortRetentionTest` passed in 167 s on a busy machine.

**Not covered.** The merge queue, and whether a purge removes its object: a prune would remove it anyway. No long run has used this mode.
