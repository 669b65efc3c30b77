# A request that got no memory was unknown although it wrote nothing

**Found by:** a model.

**Symptom:** A REST write, a form or a GraphQL query that got no memory before its first command reported an unknown outcome.

**Cause:** `Dispatcher` marked each request other than a GET as writing before its handler ran.

**Fix:** The request counts as writing from its first command or call to a site. Site administrators' routes keep the earlier mark,
because some of them write by other paths. A merge removes the mark after it has lent, borrowed or returned its
review, or lost a compare-and-set.

**Open:** A site administrator's write that gets no memory before its first command is still unknown (read, not reproduced). Its body is
reserved before the mark, so this takes an exhausted budget while the handler reads rows. Removing the mark was not tried: each route that
writes by another path would need its own, and an omission would report a refusal after an effect.

**Cost:** None.

**Test:** `MemoryRefusalTest`. Its merge was seen to fail. No test loses a compare-and-set, or covers a site administrator.
