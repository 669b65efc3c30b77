# No record may stop a consumer of the log

A commit dated `@1790000000000000000` made JGit throw, and the project's webhooks retried that record forever. Fixing the
date parser removes one cause. The design now assumes that there are others. Unless a number is given, the alternatives
below were reasoned about and not built.

## Failures

`FailureIsolator` sorts a failure into two classes. An outage is retried. Anything else is logged, counted and skipped.
Skipping a whole webhook event would break "at least once", so a payload is filled in steps, and what exists at the failure
is sent with `truncated`. The cost is that a passing read error also gives a reduced event.

My first date fix fell back to JGit's `parsePersonIdentOnly`. Despite its name it parses the date too, which the unit test
showed.

## Retries after a 500

A 500 can mean that the receiver is restarting or that the payload crashes it. The release gave up after 16 s.

| Option | Judgment |
|---|---|
| Retry for three days, in order | One payload blocks the hook for three days. |
| Set an event aside after a fixed time | A longer outage reorders events. |
| Send a `ping` to tell the cases apart | Receivers answer pings without touching the database that is down. |
| Try a later event after each rejection from the sixth on (chosen) | At most two requests for each retry, and nothing is dropped. Order is also lost if the receiver recovers between those two requests. |

## Hooks after a restore

[Hooks were site-local](webhooks-and-audit.md#where-a-hook-lives), so that they can be created in a cut. A replica already
writes its incarnation into its own stream of the catalog, so a site's settings became records there. Streams, snapshots and
recovery needed no change, and the audit log gained hook changes. The cost is that peers store each hook's secret. Encrypting
it would need a key that is itself older than the backup. Local suspensions had the same fault and moved too.

A hook's cursors are still local. When a restore loses one, the hook starts at its [stored start point](bugs/restored-hook-skips-events.md).

## Flagged writes of all projects

Scanning every project's log for each request does not scale, and a bounded scan shows empty pages. The primary's shard leaders
now check each record once and store the flagged ones with the catalog. Progress is stored every 1,000 records, so an ordinary
push causes no write. This replaced a queue of 10,000 whole records that dropped its overflow. Replicas ask the primary,
because a replica learns of a revocation only after it has applied the write.

## Memory

Rebuilding events held 10,000 records of each stream, which is 600 MB of the largest comments. It now holds 6 MiB of each. Ordering
review changes by logical time, in place of one chain for each review, lets it read timelines and comments as streams. Search
loaded up to 1,000 reviews from each remote shard for a page of 25; it now loads only the page.

One run checked this on four nodes with 320 MiB of heap each and a retention of 2 s. While the receiver was down, one review got
7,800 comments of 60,000 characters. All events then arrived in order, 6,800 of them rebuilt, and every node answered a search.
