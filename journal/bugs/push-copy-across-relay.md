# A copy of a push took effect again after its site had left the project

**Found by** the history checker, with five sites and changing subscriptions, once in 24,545 operations.

**Symptom.** Austin acknowledged the creation of a branch, and then its deletion. A copy of the first push arrived 15 ms later, and created the branch again.

**Cause.** Only the site that a user pushes to stored the push's outcome. Austin had become read-only in between, and relayed the copy to the primary, which had no outcome for it.
The same held in reverse, for a relayed push whose copy arrives after an admission or a switchover.

| Option | Result |
|---|---|
| The site parses each push before it relays it, and stores its identity | It needs a commit for each relayed push, and rows that outlast an erasure. The primary advertises the generation, so the site could not end it, and a user's next run would match again. |
| The primary stores the outcome of every site's push | Two more rows for each push at the primary, to serve a rare transition. |
| Look for an equal update in the ref's history | Uploads have no history, and a user may repeat an update on purpose. |
| **The site that takes over derives the outcomes from the log** | Chosen. The other three were rejected from the source. |

**Fix.** A relayed push has the identity that it would have at the user's site, and every site stores its outcome. When a site stops writing, the primary stores
the outcomes of that site's pushes among the last 1,000 records or 4 MiB, and of those that arrive later from a third site. Generations differ between sites, so the first
deliberate rerun of such a push can be taken for a copy. It is then unknown, and the second succeeds.

**Test.** `SubscriptionTest.copyOfAPushHasNoEffectAfterItsSiteHasLeftOrJoined`.

## Limits

- A refusal is in no record, so it is not inherited.
- A seal does not scan the log, because a promotion seals in every project. A rejoining site thus relays a copy of its own earlier push as a new one.
- A snapshot carries only the records that the log still has.
