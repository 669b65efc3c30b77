# A review that was opened during a drain had no contributors

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** A user's push at a replica overtook its backlog. A colleague opened its review at the primary. The user then approved and merged their
  own code.
- **Cause:** The primary predicted the revision's facts with the next sequence number that it knew for the replica, which was below that of the push.
  So the whole history of the branch seemed to be later than the revision.
- **Fix:** A predicted revision follows every push that the site has. The owner already discards a prediction for another version of the branch. If no
  push of a first revision's head is found, every user who has pushed to the branch is a contributor.
- **Test:** `StatusOrderTest.reviewOfAPushThatOvertookTheBacklogHasItsContributor`, seen to fail.
- **Cost:** None. Facts that were stored before this fix are not computed again.
