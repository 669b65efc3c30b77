# Open: a restored replica serves a history that it had discarded

- **Found by** a tester, a model.
- **Symptom:** restored from a backup that preceded `--use-primary-history`, a replica served the discarded refs and reviews, and lacked
  its own later pushes. The project was stopped again.
- **Cause:** a recovery does not wait for a divergent project, and nothing recorded the operator's decision.
- **Undone fix:** in `f62ae28e`, the catalog recorded the decision, and a recovering replica discarded a stopped copy again. A new tester,
  a model, showed that a later rollback of that replica then erased acknowledged pushes which nobody had rescued. That was worse.
- **Second attempt, not merged:** a rescue stored the hashes of each stream's last 10,000 records in the primary's project, and a
  recovering replica discarded a divergent copy only if all of its heads were among them. Both testers' scripts passed, and an unrescued
  push stayed. But in one of two runs of the test, the project was stopped again after the discard, and the replica's recovery ended with
  an empty copy. The likely cause, not confirmed, is a late digest of the old copy that reached the primary after its resumption.
  Another attempt must repeat the resumption until the copy has arrived, as `CatalogReplacer` does.
- **Remedy:** repeat the procedure. A backup with a discarded catalog needs that too (read).
- **Test:** `RestoreOfDiscardedHistoryTest`, which is expected to fail.
