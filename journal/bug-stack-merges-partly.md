# A stack merged in part (a concurrent change still stops it)

- **Found by:** Independent testers, which were models.
- **Symptom:** Under `strict`, the parent merged and its outdated child was refused. Twelve reviews that were 5,000 commits behind waited 60
  s for memory and stopped partway. Closing the top review during the merge also stops it.
- **Cause:** `StackChecker` predicted only conflicts. The request's memory estimate summed the history walks of all checks and merges,
  although each walk had ended. Each review merges in a record of its own.
- **Fix:** The trial also predicts `strict`, and the code owners that a lower review adds, which a second tester found missing.
  Each step releases its estimate, which lowered the peak from 233 to 54 MB. The merges are still
  separate, so a concurrent close, veto or cut stops the rest, as it would stop a single merge. The response then names exactly the merged
  reviews. It now does so after an unknown outcome and on a repeat too.
- **Test:** `StackMergeTest`. An unknown outcome in the middle of a stack has no test.
- **Cost:** None.
