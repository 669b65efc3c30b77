# Authorizing from a stale copy

Every push authenticates and authorizes, so that must cost no round trip. But scripts create a token, a
project or a grant and use it in the next request, through a load balancer or at the other site.

| Option | Cost | Decision |
|---|---|---|
| A linearizable catalog read for each request | A round trip to one Raft leader on every push of the site | Not built. |
| Catalog writes wait for all connected sites | 190 ms for each of 14,000 project creations, and a stall until a cut is detected | Not built. |
| Synchronize only before denying: with the site, then with the primary | Denials are slow | Chosen. |

At a replica 190 ms away, on a cold and busy machine, four requests for a readable project took 13 to 22 ms
and four for a missing one 221 to 240 ms. The wait is capped at 1.5 s, for the seconds in which a cut is
undetected. A private project takes the same path as a missing one.

This does nothing for revocations, because a stale copy then says yes. So updates and deletions ask all nodes
of the site to synchronize before they return, and wait 500 ms at most.

Two kinds of miss skip the primary. SSH clients offer their unregistered keys on every connection, which would
add a round trip to successful pushes. And a token that already failed from the same address is probably a CI
job with a revoked token.

## Failed sign-ins

A lock-out by address would let one broken job lock out an office behind one NAT address. Tokens have 192 random
bits and there are no passwords, so the limit exists to bound work, not guessing. It refuses only invalid tokens.

## Deleting projects

Each site could erase a deleted project by its own clock. A replica that is cut off while an administrator
restores the project would then erase a live project. So the primary writes `purged` to the catalog, after which
a restore is refused, and sites act only on that flag.

The first erasure test waited three minutes for pack files that never went away. Storage removes them as
orphans, a day later, so the test now shortens that period too.
