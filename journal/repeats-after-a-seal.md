# Repeated requests after a seal or an erasure

## Problem

[The rescue](rescue.md#repeated-requests-names-and-credentials) let a repeat replace its orphaned first attempt. Both still existed if a later orphan used the first, if the primary had
forgotten the repeat's key, or if the repeat was in a replica's backlog. A site also forgot its keys with a copy that it erased or set aside. It could then refuse the repeat of an applied
write in a cut, apply a request that it had refused, or run one again that had succeeded without an effect. All of this was known from the source. `RoutingTest`, `RepeatAfterPromotionTest`,
`CatalogRescueTest` and `SubscriptionTest` failed without the fixes, the last at its first case.

## Two acknowledged attempts

| Option | Verdict |
|---|---|
| Map the orphan's later uses to the repeat's number or ID | Rejected. Clients hold both IDs, and a review's two sets of revisions would need new numbers. |
| Let the primary search its whole log, and ask every replica, for the key | Rejected. It leaves the first case, and an absent replica would block a rejoin. |
| **Do not acknowledge the second attempt** | Chosen. The three cases differ only in what happens after that acknowledgement. |

A key holds for one site, and that site always knows that there was a first attempt:

| The first attempt was | Evidence | The repeat is unknown until |
|---|---|---|
| Written at this site, which now rejoins and relays | The copy that is not adopted has the key | The copy's rescue |
| Forwarded to a site that was sealed | The abandoned attempt | That site's admission to the project, which follows its rescue |
| Relayed to a primary that was sealed | The relayed key, which now names its callee | That site's heartbeats report the end of its rejoin |

The cost is availability. If the sealed site never returns, such a key stays unknown for 30 days, and the message tells the user to take a new one. A forwarded push, merge or edit
therefore still runs again: it is a compare-and-set, of which the rescue applies no second copy. The site cannot tell the kinds of a relayed request apart, so all of those wait.

**At another site there is neither a fix nor a safe refusal.** While the first site is cut off, the second sees the same bytes for a repeat and for a new request. Refusing one means refusing every
write with a key for as long as any site is unreachable, and work during a cut is the product's purpose.

## Keys without their copy

| Option | Verdict |
|---|---|
| Keep the request table through the erasure | A key's row points into the log, and expires when that is trimmed. It would need a second kind of expiry, in an erasure of bounded steps. |
| Store the key of every local write in the catalog too | A second commit for each write with a key, at every site. |
| **Claim less, and use the catalog's rows** | Chosen. |

A relayed write with a key that cannot be sent is now `unavailable`, which says nothing about other attempts. `site_disconnected` had been untrue in a second way: that refusal was never stored, so a paused
node could still send another attempt. Refusals and successes without an effect were already stored in the catalog too, and only routes outside a project read them. They are now read whenever the project's table
lacks the key, and stay in place when a rejoin sets the catalog aside. A stored success has no response to repeat, so that case ends as unknown.

## Not covered

- A success without an effect is now unknown while a rescue can apply its first attempt. That has no test.
- A site that gets no heartbeats from the rejoining one relays the repeat once the catalog has admitted that site. The repeat then counts as one at another site.
- The history checker does not take `unavailable` for a final refusal, so it no longer checks that such a relayed write never appears through another attempt.
