# Open: a restored replica serves a history that it had discarded

- **Found by** a tester, a model.
- **Symptom:** restored from a backup that preceded `--use-primary-history`, a replica served the discarded refs and reviews, and lacked
  its own later pushes. The project was stopped again.
- **Cause:** a recovery does not wait for a divergent project, and nothing recorded the operator's decision.
- **Undone fix:** in `f62ae28e`, the catalog recorded the decision, and a recovering replica discarded a stopped copy again. A new tester,
  a model, showed that a later rollback of that replica then erased acknowledged pushes which nobody had rescued. That was worse.
  Another attempt must rescue the copy first, or compare it with the vector that was rescued.
- **Remedy:** repeat the procedure. A backup with a discarded catalog needs that too (read).
- **Test:** `RestoreOfDiscardedHistoryTest`, which is expected to fail.
