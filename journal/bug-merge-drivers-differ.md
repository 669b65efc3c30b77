# Open: merge drivers differ

**Found by:** the developers, models.

**Symptom:** Some `merge=union` results differ from those of Git 2.54 and later, and custom merge drivers merge as text.

**Cause:** The server uses the diff of earlier Git versions, and `FileMerger` ignores unknown drivers.

**Fix:** None was attempted, for lack of time.

**Test:** None yet.
