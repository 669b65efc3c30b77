# A rule over 60,000 branches of a replica cannot be created (open)

**Found by** a tester (a model), on real processes.

**Symptom.** The request got 429 after 185 s, although all those branches were deleted.

**Likely cause.** The recall borrows 500 scopes a record, and the first loans return before the last arrive.

**Fix.** No fix tried.

**Test.** None. It needs a cluster of its own.
