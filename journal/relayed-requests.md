# Requests for projects that a site does not store

## The problem

With subscriptions, most of an office's URLs name projects that it does not have. A rejoining site already passed such requests to the primary, but as a
rare and temporary state: each request paid a second round trip, searches were refused, and routes that only touch the catalog assumed a local copy.

## Options

| Option | Verdict |
|---|---|
| Redirect to the primary | Rejected. SSH has no redirect, sessions belong to a site, Git drops credentials across hosts, and the client may not reach the primary when a tunnel does. |
| Fetch the project on demand | Rejected. The site would store content that it did not subscribe to. |
| Forward commands, and relay only reads | Rejected. A push needs the project's objects before it becomes a command. |
| Relay the whole request | Chosen. One mechanism covers Git, LFS, the API and the pages. |

A read-only copy uses the same path for its writes, so it needs neither leases nor a request table of its own.

## Reading your writes

The next request may be served locally, if the site has a read-only copy or is admitted meanwhile. The site used to ask the primary after each response whether it
had been admitted. The primary now puts the answer into the response's last part, which halves the time of a relayed call.

We first meant to skip the question when the site's own catalog says "unsubscribed". That catalog can lag behind the admission, so only the primary can say.

Three gaps showed once relaying was permanent:

- A failed catch-up was only logged, so an acknowledged write could be missing from a read-only copy during the following cut. It is now `outcome unknown`, as for a forward.
- A relayed request can change the catalog, as a first push does with the default branch. The site then waits for the catalog too.
- In a switchover, one request can run at the former primary and the next at the new one, before the project's handover. The new one first receives the project's records.

Creating a project at a site that does not subscribe to it waited 20 s for records that never came, and ended as unknown. The first cluster test found that.

## Searches

| Option | Verdict |
|---|---|
| Search only the local projects, and say so | Rejected as the normal case. "Your turn" would lack reviews although the link is up, and GraphQL and Gerrit's commands have no way to say so. |
| Relay the whole search | Rejected. It would miss the user's pending writes in local projects. |
| Search both, and merge | Chosen. The first option remains for a cut. |

The site sends the IDs of the projects that it does not serve. Letting each side decide by its own state would need no list, but the two disagree during an admission, and a
project would be missed by both. The primary sends the content of a first page with the matches, so a dashboard takes one round trip. That is its cost: at a site
with subscriptions, the dashboard of a user who can read any other project is no longer a local page.

## Checking it with the existing tests

We ran 18 classes of cluster tests, among them those of `gh`, the pages, Gerrit's commands and imports, once against a replica without subscriptions, and skipped each case that cuts the link.
That found two faults. A grant to a site that does not store the project waited 20 s for that site to confirm records that it never gets. And `gerrit stream-events`
was silently empty; it now names the projects that it omits. Relaying the stream would need positions that mean the same at both sites, and is not built.
