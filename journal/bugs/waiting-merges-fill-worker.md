# Merges that waited could stop merge when ready in other projects

- **Found by:** A model, in the source. It was not reproduced on a cluster.
- **Symptom:** While 16 projects of a node waited for another site, no other project was evaluated.
- **Cause:** `AutoMergeWorker` counted waiting evaluations towards its limit.
- **Fix:** An evaluation holds its slot for at most a second. Admission still bounds memory and computation.
- **Test:** `EvaluationSlotsTest`, written with the fix.
- **Cost:** One virtual thread for each waiting project.
