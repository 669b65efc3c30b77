# A lost LFS object kept a purge pending

- **Found by:** a model.
- **Symptom:** while no node had an intact copy of one LFS object, the purge of an unrelated blob in its project stayed `pending`.
- **Cause:** a project's maintenance task repairs before it repacks, and the repair threw for the lost object. The scrub also skipped the
  project's orphans.
- **Fix:** only a damaged pack stops the repack and the deletion of orphans. A lost LFS object fails the task after the repack, so the
  repair is still retried.
- **Cost:** such a project's repack waits for the next retry, up to 30 s.
- **Test:** `CorruptionTest.scrubRepacksDespiteALostLfsObject`, seen to fail.
