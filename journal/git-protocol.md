# Serving Git's protocols

## Pushes do not use JGit's ReceivePack

It loads every ref for each request, and stores objects before it checks them. Legate parses the
commands itself. A cache of the whole advertisement would miss after every push in a busy project, so
the listing is kept in chunks of 128 encoded refs and updated from the project's log. With 5,000 branches
the median push takes 1.0 to 1.2 times as long as in a small project.

## Fetches use JGit only to negotiate and write packs

Legate answers `ls-refs` from the same listing, and streams review refs only to a client whose prefixes
cover them. Version 0 has no prefixes, so it gets them all. Owning the request also fills two gaps of
JGit in version 2: an unborn `HEAD`, without which a clone of an empty project starts on `master`, and
`--deepen`, which was rewritten to an absolute depth. That was wrong with merges, and version 2 now
[uses neither JGit's negotiation nor its pack writer](read-path.md#fetches-without-jgits-uploadpack).

Identical fetches share one response for 30 s. The first key was the project and the request alone, on
the guess that Git asks again for a tag that it missed. `git clone --single-branch` relies on
`include-tag` instead, so the key also covers the annotated tags.

## libcurl repeats a POST

The history checker saw, once in about 400,000 operations, a refusal for a push that had taken effect.
When a reused connection breaks before any response byte, libcurl silently sends the request again; the
node had died after the commit, and the next one refused the duplicate. Accepting "already at the new
ID" would not do: a repeat can also be refused because the link has gone down meanwhile. The
response now begins before the commit, which covers the death of a node but not that of a proxy.

For the rest, we first closed the connection after the advertisement, because libcurl never repeats on a new one.
That added [40% to a push over HTTPS](push-transports.md), and HAProxy dropped the header anyway. Now the roles are
reversed: only a push that starts a connection can be a repeat. Its refusal is reported as an unknown outcome.
The checker's author noticed that a repeat could still apply twice if somebody reverted the ref in between, so it
is also compared with the ref's last five minutes.

An HTTP proxy hides the client's connection unless it sets `X-First-Request`, and a proxy that adds no header cannot even be
detected. The two copies are the same bytes, so only stored state can relate them.

| Option | Why not |
|---|---|
| Report every refusal behind a proxy as unknown | A protected branch would never be refused clearly. |
| A nonce in the advertisement | Git echoes none. A redirect to a URL with one prints a warning and costs a round trip. |
| Derive the request ID from the content | The same push, run again after a revert, would be acknowledged without effect. |
| Derive the attempt ID from the content | Chosen. A refusal supersedes it, and then looks for an applied or forwarded copy. |

An accepted local push costs three more lookups and no commit. A refusal and a forward each cost one more commit. A copy that no
node has read yet would get the next attempt ID, so the user's last refused push stays refused until their next advertisement.
