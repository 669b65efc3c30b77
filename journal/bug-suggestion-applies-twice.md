# A suggestion that inserted a line applied twice

- **Found by:** An independent tester, which was a model.
- **Symptom:** Two writers applied one suggestion. Both got 200, and the branch had the inserted line twice.
- **Cause:** Only a change of the commented lines made a suggestion outdated, and this one kept them.
- **Fix:** A suggestion on an earlier revision is refused with 409 if its lines already stand around the commented ones.
- **Cost:** A suggestion that is meant to duplicate a neighboring line is refused after a new revision, and must be written again.
  One whose inserted lines were edited since can still be applied again.
- **Test:** `CommentTest.suggestionThatKeepsItsLineAppliesOnce`, seen to fail.
