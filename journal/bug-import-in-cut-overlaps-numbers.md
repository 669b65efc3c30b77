# An import during a cut overstated its review numbers

- **Found by:** An independent tester, which was a model.
- **Symptom:** The import exited with 0 and printed "new reviews are numbered above 500". The disconnected replica then opened review 8.
- **Cause:** The request to skip numbers succeeded once the primary had applied it.
- **Test:** `ImportThroughCutTest`.
