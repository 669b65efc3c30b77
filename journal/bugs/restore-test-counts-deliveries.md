# A test of restored webhooks counted other events

- **Found by:** A model that ran `RestoreSettingsTest` on a busy machine.
- **Symptom:** Three deliveries had arrived, but not that of the push after the restore.
- **Cause:** The test. The hook also gets the two pushes to `peer/topic` again, so the count of three was reached before the new push.
- **Fix:** The test waits for the new commit's ID. Its assertion is unchanged. **Cost:** none.
