# An approval survived a move of the base that changed the diff

- **Found by:** An independent tester, which was a model.
- **Symptom:** A review contained an unmerged fix and its revert, so it showed neither. After the fix had merged, the review's diff undid
  it. The earlier approval still counted, and the merge removed the fix.
- **Cause:** `VoteCounter` replayed the approved change only if the revision number differed.
- **Fix:** It also replays when the base of the same revision differs from the one that the voter saw. The page sends the target's
  tip that it showed. A vote through the API names only a commit, so it refers to the diff at the time of its request.
- **Test:** `approvalEndsWhenAMovedBaseAddsEditsToTheDiff`, `approvalOnAPageRefersToTheDiffThatItShowed` and
  `approvalHoldsWhenAMovedBaseOnlyShortensTheDiff` in `MergeRuleEnforcementTest`.
- **Cost:** A review that contains another's commits and edits the same lines needs a new approval after that one has merged.
  Each move of a base costs one cached merge in memory for each approved range.
