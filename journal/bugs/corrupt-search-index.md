# A corrupt search index gave wrong results

- **Found by:** An independent tester, which was a model.
- **Symptom:** After one bit of a term flipped, the review was not found, and the result was called complete.
- **Cause:** Lucene verifies the checksums of its data files only in a merge.
- **Fix:** A node verifies them when it opens the index and every hour, and rebuilds a damaged index. Damage to an open index can affect
  results until then.
- **Test:** `SearchIndexTest.refusesToOpenIndexWithAnAlteredTerm`.
- **Cost:** The index is read once at each start and once an hour.
