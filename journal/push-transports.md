# What the client waits for

## Problem

Every push figure came from one case: plain HTTP, one commit, a client that was up to date. The server's
profile of that case is flat. Developers use HTTPS or SSH and are usually behind `main`, so we traced the client
in those cases with `GIT_TRACE_CURL` and `strace`. Each held a delay several times the server's whole share.

## Changes

`scripts/benchmark push-kinds --cores 3 --warm-up 600 --pushes 30` on one 8-core VM, alternating a build
with and a build without the three changes. Each change affects one row. Medians of three runs, in ms:

| Case | Before | After | Change |
|---|---|---|---|
| Canned replies | 33, 33, 29 | 37, 34, 34 | |
| HTTP | 51, 46, 43 | 50, 46, 45 | |
| HTTPS | 173, 169, 149 | 126, 119, 117 | One connection instead of two |
| SSH | 93, 93, 87 | 53, 49, 47 | `TCP_QUICKACK` during the handshake |
| Client behind `main`, 2,000 files | 236, 225, 213 | 51, 47, 52 | Former tips in the advertisement |

**HTTPS.** libcurl with GnuTLS parses the whole certificate store for each connection, some 60 ms. We had forced a
second connection to stop [libcurl's silent repeats](git-protocol.md#libcurl-repeats-a-post), and guessed that it
cost one resumed handshake. The remaining 70 ms over HTTP are the first parse, which no server can avoid.

**SSH.** OpenSSH sets `TCP_NODELAY` only after authentication. Before that it twice writes two packets in a row, and
the second waits for the server's delayed ACK. We had set `TCP_NODELAY` on our side and blamed the key exchange.

**Behind `main`.** Git leaves out only what an advertised commit that it has can reach. If `main` has moved and no
other branch is known, that is nothing, so it sends the whole history. The advertisement now has `.have` lines for
earlier values of the default branch, from its ref history, at distances that grow by half: 28 lines for 100,000
updates. `push.negotiate` solves the same problem, but is off by default and costs round trips.

## Left as it is

A 1 MB push takes 45 to 60 ms more than the canned server, against 16 ms for 100 KB. From 512 KiB a pack is a
file, which is synced here, then copied and synced on the other nodes, before the log entry. Streaming it to them
during the upload would hide most of that, for three pushes in a thousand.
