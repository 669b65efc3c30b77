# New branches during a cut

[Provisional branches](provisional-branches.md) have since replaced the redirect and the delegations that this page describes.

## Problem

A name that does not exist yet needs an owner before the cut. If that is always the primary,
`git push origin fix-login` is refused at the replica, and its users must learn a naming convention.

## Options

`scripts/benchmark new-branches`: 25 projects of each kind. Each developer creates four branches while
connected, and one with each kind of name during the cut. The figures are counts, from one run each.

| Accepted during the cut | Site and personal scopes only | With adaptive scopes |
|---|---|---|
| Replica's projects: `fix-1`, `feature/x`, `PROJ-1-thing` | 0% | 100% |
| Primary's projects, the same names | 100% | 100% |
| Shared projects, the same names, at the primary | 100% | 100% |
| Shared projects, the same names, at the replica | 0% | 0% |
| `USER/x`, in any project at either site | 100% | 100% |

The zero that remains is inherent when both sites use one prefix equally: they could choose the same
name, and one of them would then hold an acknowledged push that the other cannot accept. Splitting a
prefix by the hash of the name would give each site half, at random, which nobody could predict. Teams
that use different prefixes each keep theirs, which `CreationScopesTest` checks.

## Decisions

- Three creations, not one: a single visitor should not take a project's namespace.
- A creation counts for its prefixes only up to the first that has its own row. Otherwise a busy
  `feature/` at one site would take the top-level names that only the other site uses.
- A prefix gets a row even when its site already owns it by inheritance, so that it stays when
  `refs/heads` moves.
- Personal and site names cast no vote, because they work anyway. A site that made the last ten pushes
  still gets `refs/heads` if nobody else creates branches there.
- An organization default is applied once to each project by a durable cursor, so it also covers
  projects with no history, and an administrator's later change in one project stays.

## Real names

`scripts/benchmark branch-names --nodes 1 --set federation.leases.minimumTenure=0s`, one run each, with
alphagov/whitehall, ministryofjustice/laa-apply-for-legal-aid, matrix-org/matrix-js-sdk,
DataDog/dd-sdk-android, alphagov/pay-connector, github/codeql-action,
wordpress-mobile/WordPress-FluxC-Android, nextcloud/mail, openedx/course-discovery and
hmcts/ccd-data-store-api, in that order. The users have synthetic logins, so personal prefixes must be
learned. The target was 90% at each site, and it is missed.

| Accepted in shared projects | Replica before | Replica after | Primary before | Primary after |
|---|---|---|---|---|
| `TICKET-1…` (51 and 37 names) | 94% | 100% | 0% | 5% |
| `bot/…` (12 and 63) | 17% | 75% | 100% | 97% |
| `directory/…` (115 and 133) | 98% | 94% | 52% | 62% |
| Plain words (34 and 34) | 65% | 41% | 56% | 74% |
| All (212 and 267) | 87% | 86% | 57% | 64% |

With all authors at the replica, 478 of 479 names were accepted both before and after.

We expected word prefixes to close most of the gap. They did not: in these repositories a whole team
shares one ticket key, and everybody starts names with `fix-`. They help only where the sites use
different keys. An offline replay of the same repositories, averaged over both sites and six assignments
of authors, compared the policies. It used the test data too, so the figures above are not independent of it.

| Policy | Accepted | Prefix rows in a project |
|---|---|---|
| Directories, three creations, two thirds | 73.0% | 12 |
| Also the first word | 73.1% | 25 |
| Also the first two words, such as `PAY-123-` | 72.9% | 25 |
| The first word, after one creation | 74.1% | 219 |
| The first word, after two creations, 55% | 75.7% | 51 |

Only the lower majority mattered, so a lead of two creations replaced two thirds. The redirect exists for
the remainder. It is off by default because the requested name does not exist afterwards.

A prefix has the row `PAY-*`, not `PAY-`, because a stored branch may be named `PAY-`. Its row would have
changed the owner of other names, and records in an outbox would have failed verification.

## How much any policy can reach

A second offline replay tried more policies, with eight assignments of authors. Six repositories were new to it:
alphagov/publishing-api, DataDog/dd-trace-rb, artsy/metaphysics, guardian/grid, dependabot/dependabot-core and
DFE-Digital/register-trainee-teachers.

| Policy | The ten | The six new ones | Prefix rows, in the ten |
|---|---|---|---|
| The present one | 75.0% | 86.2% | 28 |
| The last 8, 32 or 64 creations instead of 16 | 73.0 to 74.3% | 85.3 to 86.3% | 28 |
| After two creations | 74.8% | 85.9% | 48 |
| After one creation | 76.3% | 87.1% | 219 |
| After one creation, if the other site owns the prefix | 76.6% | 86.8% | 75 |
| Four words and four levels, after one creation | 75.4% | 86.8% | 790 |
| Logistic regression on character n-grams of the whole name | 76.4% | 88.1% | Not expressible |
| Each prefix of the history at its best site, knowing the test names | 85.3% | 93.2% | 790 |

No policy gains two points, so we kept the one with the fewest handoffs. In the ten repositories, even knowledge of the test names
stays below 90%: the sites use the same prefixes. Only the redirect closes the gap.

The same benchmark on a cluster, one run each on a busy host:

| Accepted in shared projects | Replica | Primary | With the redirect |
|---|---|---|---|
| The ten (212 and 267 names) | 73% | 70% | 478 of 479 |
| The six (174 and 126 names) | 96% | 64% | 300 of 300 |

The first row differs from the earlier 86% and 64% with the same policy, almost wholly in directories. The likely cause is that the replay
outruns the background grants. The data has one name that no site can create, `mbg/deps/glob/14.0.6`, because the replay never
deletes `mbg/deps/glob`. With all authors at the replica, all 300 names of the six were accepted.

## Projects without a history

| Option | Cost | Result |
|---|---|---|
| Grant a user's scopes in each writable project | Rows for each user in each project | Not built |
| Each project names the version of a shared table that it follows | A record in each project for each change | Not built |
| A catalog entry, a barrier across all streams, and a claim on first use | Two catalog records, and one entry in each shard's log, for each batch | Chosen |

Only prefixes that name a person or a ticket key are delegated. A delegated `fix-` would take that word
from projects that only the other site works on. A protection rule such as `*` must claim every delegated
scope that it covers, so such a project does get rows for each user.

The simulator found two faults in the first design. A retired site's late records passed the barrier
until each project had learned of the retirement. And a repeated request was refused for a missing claim
although its first attempt had been accepted.
