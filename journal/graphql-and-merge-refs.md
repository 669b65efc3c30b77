# GraphQL and `refs/pull/N/merge`

## A subset of the schema

The schema has the fields that `gh` 2.23, `gh` 2.102 and Renovate 44 request. A client that needs more gets a validation error
that names the field. With GitHub's whole schema it would get nulls that look like data.

Resolvers call the services that the REST routes call, so permissions, forwarding and behavior in a cut are shared. A request is
proxied as a whole to a node that holds its first project. Proxying each field would allow several projects in one request,
which these clients do not need.

`GhCommandTest` runs the installed `gh`. Renovate was run once, outside the suite, against a disconnected replica: it pushed a branch, opened a
review and enabled merge when ready.

## The merge ref is computed by the fetch

GitHub stores a test merge for each open pull request and refreshes it in the background, so CI can fetch a stale one. Here each
refresh would also be a record on the link between sites, for every open review after every merge.

Legate computes the commit when `ls-refs` names it. Its committer is constant and its date comes from replicated state, so all
nodes compute the same ID, and it is stored once. The cost is that wildcards and protocol version 0 do not see the ref.

## `strict` compares trees

GitHub requires the head to contain the target's tip. After a squash or a merge commit, that would send every later review of a
stack through CI again for the same files. Legate requires the merge result to have the head's tree.

## The merge queue

The first queue added a revision to the first waiting review and let `strict` decide the merge. It had no stored state, but merged one review
for each CI run, pushed to the authors' branches, and depended on each site deriving the same order. Commit 69250f57 replaced it.

The primary now stores the entries and builds each on its predecessor, under GitHub's branch names, which CI systems already know.
The requesting site still asks for the merge. Merging at the primary alone would save a round trip, but would bypass that site's queued
votes, its local suspensions, and its right to cancel during a cut.
