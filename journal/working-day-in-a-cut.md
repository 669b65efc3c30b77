# Tags, locks and credentials during a cut

## Problem

With branches and reviews local, a disconnected replica still refused three daily things: a release's tag, an LFS lock, and a new token or
SSH key. An engineer with a new laptop could do nothing until the link returned.

## Tags and locks

Both need one writer for each name, which the lease table already provides. It now has two more trees, `refs/tags` and `lfs/locks`.

| Option | Result |
|---|---|
| Provisional tags, as for branches | Rejected. Builds and signatures embed a tag's name, so a collision cannot be repaired by a rename. |
| A row for each tag or lock, as for branches | Rejected. Neither is written repeatedly, so there is nothing for the row to follow, and a project can have 100,000 tags. |
| **The scope's row covers existing names too** | Chosen. The change is the set of names that the table is asked about. |
| Learning tag prefixes from activity | Not built. Who may release is an administrator's decision. |

An atomic push had assumed that the primary owns every tag. It now borrows a leased tag as it does a branch.

## Credentials

None of the options was measured; the question was which one converges and never revives a revoked credential.

| Option | Result |
|---|---|
| A site setting, which a worker at the replica submits and then deletes | Rejected. If the link drops between the adoption and the deletion of the setting, a token that was since deleted at the primary still works. |
| The replica writes the ordinary token and key rows | Rejected. A key's fingerprint is a global name, and a renewal at the primary does not commute with a deletion at the replica. |
| One provisional row with a state | Rejected. The replica's "deleted" and the primary's "adopted" race for that row. |
| **Two kinds of row, issued and withdrawn, which any site adds and only the primary removes** | Chosen. All concurrent changes commute, and the primary stays the only writer of the real rows. |

A provisional credential stores its issuer's authorization, and `CredentialView` evaluates that at each use. So the revocation of an issuer
ends a whole chain as soon as its record arrives, without waiting for the adoption. My first draft took the record's actor, which omits the
authorization; every issuer would have counted as valid.

An independent tester then showed that the present state is not enough. A token from a suspension that had ended again was adopted, and so was a key that
the primary had added and deleted in the same cut. A credential now also stores the catalog's version, and any such revocation after it ends the
credential. The tester also got two locks on one file by spelling its path with `./`; such paths are refused.

Each authentication now costs one more point lookup, for a withdrawal. I did not time it.

## Limits

- A replica issues provisionally only once it has noticed the cut. In the seconds before, the request's outcome is unknown, as before.
- Directly after a cut, a forward with a provisional credential can reach the primary before the credential does, and gets 403 (read).
- The simulator has no leased tags, locks or provisional credentials.
- A credential that a provisional one issues inherits the seven days, and keeps them after the adoption.
- A credential command at the primary first adopts what is pending. If it wins the race with the worker, the audit log attributes those
  `token.create` entries to its actor. The `credential.issue` entries have the true one.
- Deleting all tokens of a user at the primary does not end one that a single sign-on session issued in the same cut. A suspension does.
