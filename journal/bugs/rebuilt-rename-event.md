# Rebuilt webhook events reported a branch's rename wrongly

- **Found by:** An independent tester, which was a model.
- **Symptom:** After a restore, the rename of a review's source was sent as a change of its base. The rename of a target had the old
  name as `base.ref`.
- **Cause:** Rebuilt ref changes lacked `renamed_to`. A rebuilt review had the current source, and the target of its revision.
- **Fix:** `RecordRebuilder` replays the renames from the ref histories. It omits a rename that format 4 wrote, which had no event.
- **Cost:** A second scan of each review's timeline during a rebuild.
- **Test:** `RecordRebuilderTest`.
