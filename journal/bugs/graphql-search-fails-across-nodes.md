# GraphQL's search fails at a site of five nodes (open)

**Found by** a tester (a model), on real processes.

**Symptom.** A search whose hits are in ten projects returns none at any node, with "is on another node; use a separate request for it".

**Likely cause.** `PullRequestNodes` reads each hit's aliases whatever fields were selected, and `QueryContext.requireLocal` refuses a project that
the node does not hold.

**Fix.** No fix tried.

**Test.** None. It needs a site of more than three nodes.
