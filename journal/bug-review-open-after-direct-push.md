# Open: review open after direct push

**Found by:** the developers, models.

**Symptom:** A review whose commits were pushed to its target stays open.

**Cause:** A push updates only the reviews of which the branch is the source.

**Fix:** Not attempted yet.

**Test:** `ReviewTargetTest`, expected to fail.
