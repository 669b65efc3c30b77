# The last comparisons of wall clocks

## Problem

[Events were ordered by version vectors](events-by-version-vectors.md), but a search for comparisons of times found more. Most had one cause: an
entry of a ref's history had only its writer's wall time, while every review row has a logical time.

| Decision | Wrong answer with a skewed clock | Now |
|---|---|---|
| Whether a merged branch is a topic branch | A stacked review stayed on a merged topic, or left a long-lived branch. | Logical times |
| Whether an earlier branch of the same name was a review's source | Its pushes counted for the review. | Logical times |
| Whether a push to the target preceded the deletion that closed a review | The review stayed closed instead of merged. | Logical times |
| The commits of a rebuilt push of a new branch | It listed commits of the default branch, or omitted its own. | The entry of a creation stores the record's dependencies. |
| Which rebuilt events follow a transfer | Dropped, or sent for the former owner. | The transfer stores the version vector of its site. |
| Which updates a new leader searches for merged reviews | It missed a slow site's, and any backlog older than an hour. | The arrival time, by the site's own clock |
| Whether a sign-in's groups undo a removal | A fast site added the user again. | The catalog version at the sign-in; the removal wins if they are concurrent. |
| The order of two sign-ins | The earlier one won. | The identity provider's `iat`; local clocks order only within its second. |

`ClockSkewTest` failed for the first two. `RecordRebuilderTest` and `RestoreSettingsTest` cover the rebuilt events, and were written with the fix. The other four have no test with a
skewed clock, because a cluster's nodes share one.

## Suspected, but right

A release's fields already had logical stamps. A comment is edited only at its own site, and grants and pins only at the primary, so arrival
orders them. `ClockSkewTest` passed for all three before any change. Of two concurrent edits of one field of a release, the logical time still picks one.

## Options for the transfer

| Option | Judgment |
|---|---|
| A catalog version in every stamp | It cannot tell a replica's old record from one that was concurrent with the transfer. |
| A marker record in the project | Archived projects take none. |
| The vector in the catalog command (chosen) | One map for each transferred project. A lagging site's vector is too small, which sends too many events rather than too few. |

## What remains

Rows and transfers from before format 6 have no logical time, so their wall time stands in for it.
