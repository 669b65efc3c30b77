# A restored replica served a history that it had discarded

- **Found by** a tester, a model.
- **Symptom:** restored from a backup that preceded `--use-primary-history`, a replica served the discarded refs and reviews, and lacked
  its own later pushes. The project was stopped again.
- **Cause:** a recovery does not wait for a divergent project, and nothing recorded the operator's decision.
- **Fix:** the primary records the decision in a setting of the catalog, and the replica in a local entry. A recovering replica that has
  the setting without the entry discards the copy again, if the project is stopped.
- **Not covered (read):** a backup with a discarded catalog, and a decision during which the primary's catalog was stopped. The operator
  repeats the procedure then.
- **Cost:** one catalog record, with the audit event `discarded_history.set`, for each discarded history.
- **Test:** `RestoreOfDiscardedHistoryTest`.
