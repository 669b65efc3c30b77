# An import during a cut overstated its review numbers

- **Found by:** An independent tester, which was a model.
- **Symptom:** The import exited with 0 and printed "new reviews are numbered above 500". The disconnected replica then opened review 8.
- **Cause:** The request to skip numbers succeeded once the primary had applied it.
- **Fix:** The import ends by repeating the request with `confirm`, which fails unless every site has applied it.
  Reviews that a disconnected replica opens meanwhile keep their numbers.
- **Cost:** One round trip to each site for a source with new review numbers. An import during a cut must be repeated after it.
- **Test:** `ImportThroughCutTest`.
