# A suggestion that inserted a line applied twice

- **Found by:** An independent tester, which was a model.
- **Symptom:** Two writers applied one suggestion. Both got 200, and the branch had the inserted line twice.
- **Cause:** Only a change of the commented lines made a suggestion outdated, and this one kept them.
- **Fix:** Once its file has changed, a suggestion gets 409 if its lines have appeared around the commented ones, or if its thread is
  resolved, which applying does. A second tester, a model, showed that a first version refused a blank line that was meant to be
  repeated, and let the deletion of one of two equal lines apply twice.
- **Cost:** A thread that was resolved by a user must be reopened before its suggestion applies to a changed file. After a reply has reopened
  the thread, a repeated line still applies again, as a third tester showed, and so can a deletion or an edited insertion (read).
- **Test:** `suggestionThatKeepsItsLineAppliesOnce` and `suggestionsAroundEqualLinesApplyExactlyOnce` in `CommentTest`, seen to fail.

**Fixed.** A revision stores the comments that it applied, and they are refused unless the file is again the commented one
(`ReviewFactsTest.suggestionAppliesOnceAfterAReplyHasReopenedItsThread`). The two older checks remain for suggestions that were applied by
hand or before the upgrade.
