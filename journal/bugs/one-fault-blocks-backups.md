# One damaged file or silent connection blocked all later backups

**Found by:** an independent tester, a model.

**Symptom:** `backup create` failed at every run after a bit of a manifest or an outdated chunk had flipped. After a
connection fell silent, it kept the lock without end.

**Cause:** It had to read all kept backups, and its timeout covered only the headers of a response.

**Fix:** It skips a damaged manifest, and renames it to `.damaged` after the new backup is complete. `--keep` passes over
lost chunks. Each read of a response has the timeout, after which the download is repeated.

**Cost:** None.

**Test:** `DamagedBackupTest` and `RestClientTest.failsReadOfBodyThatFallsSilent`.
