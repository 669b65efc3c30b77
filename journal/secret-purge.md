# Purging a leaked secret

## Problem

After a force push, a secret stayed reachable from `refs/changes/`. The log's records also pinned it for 180 days, and any object can be fetched by its ID.

## Options

| Option | Result |
|---|---|
| Delete the blob alone | The store would no longer be closed under reachability, which each push check and each fetch assumes. |
| Rewrite branches on the server | Every clone must be rewritten anyway, and a cut hides some branches. Users rewrite them. |
| Delete the revision | Votes, comments and events name revisions, so each reader would need a case for a missing one. |
| Point the revision at an empty commit | Chosen. One reader needed a change, for a pruned base. |
| One command at the primary | It cannot change a disconnected site's reviews, or see that site's late pushes. |
| A setting that each site reconciles | Chosen. It also covers a late push and a restored backup. |
| Trim the log up to the purge | It would lose the audit log and the request IDs. The records stay, and a site that needs them again gets a snapshot. |

The first version pruned the objects, yet a node still served them from its cache of fetch responses. The test found that only because it
fetches the secret from each node before the purge. The cache key now has the prune epoch.

## Limits

The request walks the project's history once, and each site twice for each attempt. This is unmeasured on a large project.
