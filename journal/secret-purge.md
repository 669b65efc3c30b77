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

## Reads before the prune

Only pushes refused a purged object. It stayed readable until its prune, which a late push, an undelivered record or a lost revision can postpone
without limit. Webhook payloads kept commit messages and `diff_hunk`s for their last hundred deliveries.

| Option | Result |
|---|---|
| Check in each route | A diff, a blame or a search reads the object without naming it. |
| Tombstone the object at once | Replication, repacking and the check of refs need it, and would report damage. |
| Refuse in the object reader | Chosen. A project's default reader refuses the content, and maintenance asks for an unrestricted one. A fetch copies entries without reading them, so `OutgoingPack` checks its selection. |
| Also refuse in a push's reader | Nobody could then rewrite the branch that keeps a purged commit. A push prints no content. |
| Redact only the payloads that show the blob | A payload names commits, and those are pruned by then. Every earlier `diff_hunk` of the project is emptied instead. |
| Delete the payloads | Pending events would be lost. |

Each delivery stores a digest of the purged IDs that its payload respects. An outdated one is redacted when it is read, and rewritten before the prune.
The order matters, because the erasure of the Raft log looks for the object's binary ID, which the prune has and a payload lacks.
The cache of diffs needed no change: it holds line numbers, and the text comes through the reader. The API computes `diff_hunk` in the same way.

## Limits

The request walks the project's history once, and each site twice for each attempt. This is unmeasured on a large project.
