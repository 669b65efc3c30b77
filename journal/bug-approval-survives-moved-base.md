# Open: approval survives moved base

**Found by:** an independent tester, a model.

**Symptom:** An approval still counts after the merge base moves and the diff gains edits.

**Cause:** `VoteCounter` replays the approved change only if the revision number differs.

**Fix:** None was attempted, for lack of time.

**Test:** `approvalEndsWhenAMovedBaseAddsEditsToTheDiff` in `MergeRuleEnforcementTest`, expected to fail.
