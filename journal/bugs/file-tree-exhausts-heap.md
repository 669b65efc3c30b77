# Concurrent pages of a diff with 30,000 files exhausted a small heap

**Found by** `OverloadTest`, which failed in two of three runs.

**Cause.** A heap histogram showed 930,000 entries of `FileTree`. A page whose diff came from the cache had reserved nothing for them.

**Fix.** The page reserves for its tree first. **Cost:** such requests queue earlier.

**Test.** `OverloadTest.everyRouteSurvivesManyRequestsForLargeContent`.
