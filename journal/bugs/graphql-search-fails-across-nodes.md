# GraphQL's search fails at a site of five nodes

**Found by** a tester (a model), on real processes.

**Symptom.** A search whose hits are in ten projects returns none at any node, with "is on another node; use a separate request for it".

**Cause.** `PullRequestNodes` reads each hit's aliases whatever fields were selected, and `QueryContext.requireLocal` refuses a project that
the node does not hold.

**Fix.** Only the fields about the source branch read the aliases. A search with a hit in a project that the site stores is no longer passed to the primary,
which can lack that review.

**Limit.** A field that reads a hit's project, such as `headRefName`, still has an error if the hits are on several nodes.

**Test.** `RelayedProjectTest.searchesAreCompleteOrNameWhatTheyOmit`, seen to fail.
