# A file write brought a purged object back

- **Found by** the developers, who were models.
- **Symptom:** `PUT /contents` stored a purged blob again, and both sites served it.
- **Cause:** only pushes were checked against the list of purges.
- **Fix:** `WritableQuarantine`, through which every object that the server creates passes, applies the same check.
- **Cost:** none.
- **Test:** `SecretPurgeTest.fileWriteCannotBringAPurgedObjectBack`.
