# A request that got no memory was unknown although it wrote nothing

**Found by:** a model.

**Symptom:** A REST write, a form or a GraphQL query that got no memory before its first command reported an unknown outcome.

**Cause:** `Dispatcher` marked each request other than a GET as writing before its handler ran.

**Fix:** The request counts as writing from its first command or call to a site. Site administrators' routes keep the earlier mark,
because some of them write by other paths. A merge that gets no memory is still unknown if it has borrowed its
review or lost a compare-and-set (read). That is unchanged, for lack of a short, deterministic test.

**Cost:** None.

**Test:** `MemoryRefusalTest`.
