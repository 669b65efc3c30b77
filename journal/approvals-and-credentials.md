# Approvals, credentials, hooks and upgrades

## Whose approval counts

Excluding only the author let a writer push to a colleague's review, approve it and merge it.

| Option | Why not |
|---|---|
| Exclude the authors and committers of the commits | The client chooses those names. |
| Exclude the last pusher | Any later push, even a rebase, restores the contributor's vote. |
| Exclude every uploader of a revision | A reviewer who rebases loses the vote, and pushes before the review opened are missed. |

`Contributions` takes each push by the voter, subtracts what a clean rebase would have changed, and reverts the rest on the current
head. If that alters the tree or conflicts, the voter's code is still there. Branch reviews use the ref history instead of the
revisions. Tracing who can move a source branch showed a second fault: a merge into it added no revision to its review.

## Credentials that create credentials

Limiting the expiry alone would still let a thief keep a copy after the stolen token is revoked, so revocation follows `issuer_id` too.
The cost is that a token cannot rotate itself, which made a way back in for administrators necessary. It uses a node's private key,
which can already write the catalog, so it adds no new secret.

Removed nodes are a deny list. An allow list of members would make a node with an old topology refuse the new members that it needs to
catch up from. For the same reason a name never leaves the list.

## Where a hook starts

An organization's hook compared record times with its own. A catalog version cannot replace the clock, because a hook can be created
during a cut. The cursors of all existing projects are now written before the hook is, and a transferred project starts at the catalog
version of its transfer. The history checker then found pushes reported out of order: a record that overtakes a backlog is in the log
twice, and only the later copy fired. `ApplicationOrder` fires the first and skips the second.

## Format version 2

These changes alter what the state machine computes. Stopping all nodes for the upgrade is not enough: the node that stopped first
replays, with the new code, entries that the others applied with the old. Each command therefore carries its proposer's version.

One manual run from 0.1.0, with two sites of three nodes, a backlog in both directions, and nodes stopped with SIGKILL:

| Step | Result |
|---|---|
| One replica node upgraded alone | It logged the mismatch and failed `/readyz`. The other two took pushes. |
| The whole replica upgraded, link healed | Version 1 records flowed both ways. Version 2 records waited, and no stream stopped. |
| The primary upgraded | The backlog drained, all six nodes listed the same refs, and `legate site verify` passed. |
| `legate backup restore` of a version 1 archive | Accepted. The restored node was not started. |
