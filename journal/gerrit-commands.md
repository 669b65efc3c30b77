# Gerrit's SSH commands

## Problem

A company that moves in from Gerrit has CI jobs that wait on `gerrit stream-events` and answer with `gerrit review`. Webhooks would mean editing every job
on the day of the move. The facts about the formats come from Gerrit's manual, and the commands that clients send from the sources of gerrit-events,
Gerrit Trigger and git-review.

gerrit-events 2.21.0, with the JSch that Jenkins substitutes, streamed, queried files and voted against a two-site cluster in one run, outside the suite. Jenkins
itself was not run.

## Nested paths

Gerrit has paths of any depth, and old commits name them in `.gitmodules` and manifests. A table of former paths would be a second namespace with its own conflicts.
The import already joined the segments with `-`, so requests apply the same function, and nothing is stored. A redirect would have made Git print a warning for
every project of a manifest, and LFS derives its URL from the remote's, so the server rewrites the path before routing instead.

## Finding a site's events

A stream covers every project, but each project has its own log, on three of the site's nodes. Nothing listed a shard's changed projects.

| Option | Why not |
|---|---|
| A hook of the webhook queue | It stores every event for every subscriber through Raft, and is per project or organization. |
| A replicated feed of changed projects in each shard | A write on every push, also where nobody listens. |
| The review feed of the search index | It has no refs, and only each review's last change. |
| Subscribing at each shard's leader | An election or a project move loses the position. |
| **Every node lists its last applied positions in memory, and the subscriber reads all lists** | Chosen |

The lists are only hints. The subscriber keeps its own position in each project's log, so three reports of a record give one event, and two holders can
fail without a gap. A node records nothing until its list is first read. The cost is one small call to each node every 200 ms for each subscriber.

## Decisions

- Gerrit's numbers are global and ours are not. `git review -d 12` sends no project and takes the first row, so it would check out a revision number of another
  project's review. An ambiguous number is refused.
- A status's last value counts, whereas Gerrit's `Verified` blocks on any account's -1. With the plain mapping, a second CI system's +1 would hide the first's
  failure. A status for each account would need rules that list the accounts. So the one status fails while another account's vote is negative, and its
  description keeps the reporter's own vote. Two sites that vote within one replication delay are not compared.
- Gerrit Trigger sends `--code-review -1` for an unstable build. As a request for changes, that would block later revisions, so ±1 is only text.
- An operator without an exact equivalent is refused. The search would have read `label:Verified=1` as a label's name, and returned nothing.
- The option parser expands `@FILE` by default, which would have let a message read the server's files. A test covers that it is off.
