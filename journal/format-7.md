# Format 7

## Problem

Switchovers, subscriptions, imports and rulesets were written as a part of format 6, and format 6 was then released without them. Their code called itself format 6 but stored other rows.
A record in a backlog is applied by the old release at its origin and by the new one elsewhere, so the sites would have held different shared rows for good, and `legate site verify` would have failed.

## Options

| Option | Result |
|---|---|
| A rolling upgrade from 6 to 7 | Impossible. Released nodes have no [format levels](format-levels.md), and 170 files of the state machine had changed without conditions. |
| **Each site stops, and only the application of records has conditions** | Chosen. The upgrade check already refuses a site with an acknowledged command that no node has applied, so no command of format 6 is evaluated. |

## Finding the conditions

A model read the difference of every applier, and found six. To check that list, the release was patched to write out each log that its unit tests of `legate-core` and 25 seeds of
its simulator produce: 5,451 logs with 189,447 records. One program applied them with each build, and compared a digest of the shared rows after every record.

| Build | Logs that differ |
|---|---|
| With only the version raised | 5,377 |
| With the conditions | 0 |

The conditions are the logical time and dependencies in a ref's history, the credential in a revocation's row and key, the times of forks, the catalog version of a site's join and of its admission, and the
number cursor after a promotion that lost no record.

`ReleasedRecordsTest` keeps 93 of those logs, with 1,984 records and the release's digests. They were selected greedily, until every field and enum value of any record, and every combination of fields in
a change of a site or of the catalog, occurred once. The test failed before the conditions were added.

## Stored data sets

The release wrote `format-6.zip` and `backups-6.zip` (three nodes a site, killed in a cut with a backlog), and `rejoin-6.zip` (a former primary in mid-rejoin, with an orphaned branch and review, an alias, and a backlog
with a revocation).

## The cost of the fixes on a push

`scripts/benchmark latency --servers legate --unconfined --warm-up 8000 --pushes 300` on an otherwise idle machine with 32 cores, in three alternating runs, before and after the bug fixes that followed the new version. Times are in ms.

| | Before | After |
|---|---|---|
| Local p50 | 38.8, 35.6, 36.0 | 38.0, 38.1, 37.6 |
| Local p99 | 52.3, 50.7, 53.4 | 71.2, 57.5, 50.8 |
| With the link, p50 | 41.1, 37.9, 38.5 | 42.3, 40.2, 39.7 |
| With the link, p99 | 56.5, 50.0, 49.5 | 54.8, 51.0, 77.3 |

The median with the link is 1.2 to 2.3 ms higher in every pair. The ranges overlap, and no single fix was measured. These pushes open no review.

## Not covered

The comparison has only the records that the release's unit tests and simulator write, and no site-local rows.
