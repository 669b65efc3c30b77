# SCIM, and renaming users

## Problem

Legate learned of the directory only at a sign-in, and a leaver never signs in again. Logins were immutable, although directories rename people.

## Users and groups

Paths, filters and the schemas come from the UnboundID SCIM 2 SDK. The requests were compared with the examples in Okta's protocol reference, and in Entra ID's
tutorial and its list of deviations. Three forms would have failed silently with a literal reading:

| Request | Literal effect |
|---|---|
| Entra ID: `remove` of `members`, with the members in `value` | Removes every member |
| Entra ID: `name.givenName` as a key, without a path | Stores an attribute with a dot in its name |
| A path with the core schema's URN, such as `…:User:active` | The library stores an extension, and the user stays active |

| Question | Option | Result |
|---|---|---|
| A site lacks a deactivation | Answer 202, as elsewhere | SCIM prescribes 200 or 204. The sites are in a header, and in the body if there is one. |
| A disconnected replica gets a deactivation | Suspend locally and succeed | The directory would never repeat it, and the primary would never learn. It gets 503. |
| `active: true` | End any suspension | The first version. A `PUT` with `active: true` would then have revived the leaked tokens of a user whom an administrator had suspended. |
| `active` in a response | Show any suspension | A directory that compares first would omit its deactivation. It shows the directory's own. |
| A group | A catalog entity that teams link to | A second set of membership tables, and a step before any group is useful. A group is a team, and the base URL names its organization. |
| Members | Store the list that the patch gives | Concurrent patches would lose members. Only differences are sent, and a replica first receives the primary's catalog, or the removal of a member in transit would be no difference. |
| A taken login | Always add a suffix | If it is the same person's older account, that one would outlive the deactivation. |

On one node at each of two sites, on four shared cores, single runs:

| Work | Time |
|---|---|
| Look up and create 10,000 users, with eight clients | 29 s |
| Filter by `userName` or `externalId`, which have indexes | 2 to 6 ms |
| Filter by email address, which scans | 0.4 s |
| Create a group of 10,000; delete it | 1.1 s; 3.2 s |
| One patch that removes 100 of them | 16.6 s with the library, which tries to parse a date for each comparison; 0.5 s by ID |
| Add all 10,000 again | 5.6 s with the library's search for duplicates; 0.2 s without |

## Renames

Records of every project name users by login, and cannot be rewritten. So a former login stays in the index, for the same user and for good, and each
comparison that decides something expands a login to all of its account's. That covers contributors (who could otherwise approve their own code after a rename),
code owners, searches and the rescue of orphans. Reviewers are compared by ID. Releasing a former login, as for a project's name, would hand over personal branches,
CODEOWNERS entries and the right to report statuses.

The reporters of a required status are compared in the state machine, which has no catalog. At first it ignored a renamed reporter's failure, and kept its earlier success.
Each status now carries its creator's former logins. IDs in the rules would not have covered the rules that exist already.

## The order of sign-ins

`TeamMirror` orders the groups of two sign-ins by the provider's time. It disregarded a stored time that was in the primary's future, so that a wrong clock could not
block later sign-ins. With the provider's clock ahead of the primary's, a report that had spent a cut in the network therefore undid a later sign-in.

The primary now stores its catalog version with each report, and a site reads its own version before it asks for the ID token. A report whose site had a later record
follows the stored one, whatever their times. Only concurrent reports are ordered by the provider's clock. After that clock steps back, a user's
sign-ins are ignored until the catalog's next record or until the clock catches up.

| Option | Result |
|---|---|
| Only remove the exception | A provider whose clock was once wrong would block a user's changes until that time. |
| A catalog record for each sign-in | An exact order, but every sign-in would wake all listeners of the catalog at all sites. |
| A ticket from the primary before each sign-in | A round trip, and no answer in a cut. |

## Tests

`ScimUserTest`, `ScimGroupTest`, `ScimFuzzTest`, `UserRenameTest` and two cases in `SingleSignOnTest`. The cases for the session, the administrator's suspension, the member in transit, the
contributor, the code owner and the clock were seen to fail without their changes. The fuzzer found an exception of the library for an empty object in a patch.

No real Okta or Entra ID tenant has called the service, and no conformance suite has run. The text of RFC 7643 and RFC 7644 was at hand only in excerpts, so the
status codes and error types follow the library and the two vendors' documents.
