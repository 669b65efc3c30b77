# An update of a ref that equaled an outdated copy was acknowledged and dropped

**Found by** an independent tester, a model.

**Symptom.** In a cut, `PATCH /git/refs` reset a branch of the primary to the commit that the replica still had. It got 200 and had no effect.

**Cause.** The route skipped the write if the local ID was equal.

**Fix.** The ref's owner compares the ID. **Cost:** a forward, and 503 in a cut.

**Test.** `CommitAndRefApiTest.refusesAnUpdateThatOnlyEqualsAnOutdatedCopyOfAnotherSitesRef`.
