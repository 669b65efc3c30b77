# Audit of library and protocol assumptions

A model that did not write the code compared it with the sources of JGit, RocksDB and git-lfs and
with the behavior of stock Git. A second model did the same for [Ratis and gRPC](#ratis-and-grpc).

## Faults, all fixed

| Assumption | Actual behavior | Evidence | Fix |
|---|---|---|---|
| A refused LFS upload fails the push. | git-lfs takes status 422 for a complaint about `Content-Type` and records no error (`handleTransferResult`). | With a damaged local object, `git push` created the branch without the object. | Status 400. `LfsTest` |
| Manual WAL flushing only delays writes. | It makes any WAL write error fatal (`ErrorHandler::SetBGError`). | On a full tmpfs, writes still failed 25 s after space was freed. Without the option they resumed in 4 s. | The option is off, which costs one system call for each Raft entry. No automated test: it needs a mount. |
| `MergeFormatter` writes a clean merge exactly. | It drops the final newline if both sides deleted a last line that had none. | 1 of 1,270 random clean merges differed from `git merge-file`; 0 of 1,710 with the fix's algorithm. | `ThreeWayMerge` concatenates the chunks. `TreeMergerTest` |
| `RevFilter.MERGE_BASE` returns only the best common ancestors. | It can add an ancestor of one, which could become the base of a review's diff. | Of 12,000 random pairs each: 9 with skewed commit times, 3 with equal times, 0 with increasing times. | Ancestors are removed. `RevisionRangesTest` |
| `Repository.isValidRefName` agrees with Git. | It accepts `a.lock/b`. | `git check-ref-format` refuses that name. | `RefFormat`. `RefFormatTest` |

## Checked without finding a fault

- **RocksDB (read):** the read cache against snapshots and concurrent writes, the sync before a log
  purge or a file deletion, and the lifetimes of native handles.
- **JGit (read):** ingest checks, repacks against readers and prunes, and both fetch caches. Content
  merges use `BoundedDiff`.
- **JGit (run):** `isMergedInto` was right for 36,000 random pairs. Nine sequences of shallow clones
  and fetches ran on eight random histories with merges, in protocol versions 0 and 2, beside stock
  Git. Every result passed `git fsck`.
- **gRPC (read):** retries are disabled, and a call counts as undelivered only if it never got a
  transport stream. The server permits the client's keepalive interval.
- **Ratis (read):** the appender's check of its term, flush before acknowledgement, and which
  failures count as not accepted.

## Left as it is

- `git fetch --deepen` can send more than requested in a history with merges: once all 47 commits
  where Git sent 15. `RelativeDepth` uses the greatest depth that it reaches, and a smaller absolute
  depth could cut history that the client has. An exact answer needs a replacement for JGit's
  computation of the boundary. [Since replaced](read-path.md#fetches-without-jgits-uploadpack).

## Ratis and gRPC

The packages `raft` and `rpc` and `CommandBatcher` were read against the vote, append, commit, apply
and log code of Ratis 3.3.1. Its election loop, leadership transfer and staging of new members were
not read. No source archive of grpc-core 1.85.1 was available, so only the call sites named below
were checked, in its bytecode. No fault was injected.

### Fixed

Ratis calls `StateMachine.truncate` when it queues a truncation, not when it executes it. A write
queued earlier could therefore mark the old segment as synced again. If the next segment reused its
name, its entries were acknowledged without a sync of the directory. A follower now syncs the
directory before it acknowledges anything after a truncation. Data loss was not reproduced: it needs
a power failure on a file system where syncing a new file does not persist its name.

### Assumptions that hold

| Question | Answer |
|---|---|
| Are term and vote durable? | Not in Ratis, which syncs the file but not the rename. `RecoveryGuard` covers a forgotten vote: after every start it permits votes only above the members' highest term. |
| Do `LeaderNotReadyException` and `LeaderSteppingDownException` mean "never appended"? | Yes. The server creates them only in `checkLeaderState`, before the append. |
| RATIS-2872: can a read pass an unfinished apply? | No. Legate applies synchronously and does not use Ratis's reads. |
| RATIS-2906: can an entry be acknowledged before its flush? | `WriteLogTasks` completes index 0 early, and also entries rewritten after a truncation. `RatisEndpoint` checks the flush index itself, and a leader commits only up to its own. |
| RATIS-2902: can a snapshot drop queued writes? | No. Only Ratis's snapshot installation clears the queue, and Legate never calls it. |
| Does a truncation that was not synced damage the log? | No. The reader skips the bytes after the end index in a segment's name. |
| Can a batch exceed the entry limit? | No. It is at most 1 MiB or one command, and the limit is 64 KiB above the largest command. |
| Can gRPC deliver a call for which `isPossiblyDelivered` is false? | No path was found. `NettyClientTransport` calls `streamCreated` when it creates a stream, and the flag is never cleared, so it would cover transparent retries too. |

### Left as it is

- Closing a log waits 3 s for its worker and then frees the worker's direct buffer; a probe confirmed
  that the memory is released at once on Java 25. A worker that resumes from a stalled preallocation
  at that moment could write to freed memory. This was not reproduced. The same probe freed nothing
  with `-Dorg.apache.ratis.thirdparty.io.netty.noUnsafe=true`.
- `leaderStepDownWaitTime` is also the JVM pause after which a leader steps down. Legate's setting
  makes that three election timeouts instead of 10 s.

`RatisPatches` has since removed both: a closing log waits for its worker, and the pause monitor is off.

## Second audit

A third model, which wrote none of the code, read our use of gRPC against grpc-java 1.85.1, and the
changes after commit 7ca1426 against Ratis 3.3.1, Jetty 12.1.15, RocksDB and Git.

### Faults, all fixed

| Assumption | Actual behavior | Evidence | Fix |
|---|---|---|---|
| The flow-control window of 16 MiB bounds a connection. | It bounds each stream, and the connection's window is refilled on receipt. | 68 stalled downloads of a 14 MB file through a proxying node exhausted its 1 GiB of direct memory. Uploads through it still failed after the clients had left. | 512 KiB for responses within a site. 140 such downloads caused no error. `RpcTest`, `NodeLifecycleTest` |
| The same, for uploads. | A server has one window for all callers, and the link between sites needs a large one. | 100 concurrent proxied pushes of 25 MB took 461 MiB of direct memory at the holder. Exhaustion was not reproduced. | The HTTP proxy and the SSH relay acknowledge every 512 KiB: 133 MiB (one run each, over HTTP). No test asserts this bound. |
| Nodes connect to each other directly. | gRPC asks the JVM's `ProxySelector`. | With a proxy set, a call failed in `HttpProxyHandler`. | No proxy detection. `RpcTest` |
| A client that disconnects is no error. | Jetty reports an aborted response as asynchronous, and Javalin then fails to complete it. gRPC warns about the unsent data. | One or two stack traces for each abandoned download. | `DisconnectFilter`. `NodeLifecycleTest` |

By calculation, about 1,900 stalled downloads at one node would fill 1 GiB, so `DownloadLimiter` later
limited them to 512 for each GiB. The effect of the smaller window on throughput was not measured.

### Fetches against `git upload-pack`

A script, which is not in the repository, generated histories with octopus merges, several roots,
force pushes, moved and restored trees, submodules, and tags of commits, trees, blobs and tags. Their
commit times were increasing, equal, skewed, random or after 2038. Each got three clones with up to six
fetches, between further pushes and repacks. The options were drawn from `--depth`, `--deepen`,
`--unshallow`, `--shallow-since`, `--shallow-exclude`, `--tags`, three filters, two negotiation
algorithms and both delta types. Each command ran on two copies of one client, against Legate and
against Git 2.39.5, and was followed by `git fsck`.

In 120 histories and 2,454 commands, none failed only against Legate, and `git fsck` always passed.
The results differed as follows. Up to eight cases of a row were examined, and the rest only classified.

| Commands | Difference |
|---|---|
| 14 | The command failed only against Git. |
| 55 | The same commits, but other filtered objects: `tree:N`, or a blob at or above `blob:limit` that only Git's client had. |
| 66 | `--shallow-since` or `--shallow-exclude`: Git also moves the boundary behind a shallow merge. `ShallowUpdate` explains why Legate does not. |
| 88 | The same two options with commit times out of order. Both walks are then inexact, and JGit's 32-bit commit time overflows in 2038. |
| 11 | `--deepen` with times out of order, where Git left some shallow commits as they were. |
| 1 | An artifact of the comparison. |

### Read without finding a fault

| Area | Checked |
|---|---|
| gRPC retries and delivery | `disableRetry` bypasses `RetriableStream`, so there are no transparent retries. The transport calls `streamCreated` before a delayed stream starts, and a stream cancelled earlier never starts. |
| gRPC limits and threads | Keepalive, message and trailer limits agree at both ends, and the limit on resets is off. Sends and closes of a shared stream hold one monitor; `request` is thread-safe. |
| Relay | Only the target's handler, or a check before sending, produces a refusal. Any other failure of the second hop reaches the caller as possibly delivered. |
| Asynchronous Raft path | A follower's reply follows the flush, and one append runs at a time. The log worker's completion waits at most 1 s for the log's lock. Nothing that Ratis calls under its monitor waits for a peer. A read uses only statuses taken after it began. |
| RocksDB | Prefix mode is used only for ascending scans within one table, where `SeekToFirst` seeks to the lower bound. |
| `ProxyHttpStream` | Jetty calls `demand` only after a null read. `consumeAvailable` does not block, and `Expect` is not forwarded. |

### On the final code

The later changes up to commit 4392862 were read too. On that commit, the comparison ran with 90 new
histories and 1,842 commands, and a checkout after each sequence. `git fsck` and every checkout passed,
and the differences were of the same kinds. There were two more findings:

- `--shallow-exclude` applies a time filter from 1970 on, which drops a commit whose time has overflowed
  in 2038. Five commands failed with "no commits selected", all in histories with such commits.
  Since fixed; `FetchComparisonTest`.
- With a rate limiter, RocksDB takes its initial rate as `delayed_write_rate`. That was 2 GB/s instead
  of 16 MB/s, so writes were hardly slowed before they were stopped. It is now set to 16 MB/s; the pacing of
  background writes was measured before that.

## Third audit

A model that wrote none of the code read our calls of JGit's walks and commit parsers against its source, and
the election code of Ratis, which the earlier audits had left out.

| Assumption | Actual behavior | Evidence | Fix |
|---|---|---|---|
| `markUninteresting` leaves out every commit that its argument reaches. | The walk ends six commits after the last one that its commit times call relevant (`PendingGenerator.OVER_SCAN`). | With random commit times, a review listed commits that its target had. Uploads, comparisons and webhook payloads used the same walk. | `NewCommits` verifies the oldest commits of the result. `RevisionRangesTest` |

`isMergedInto`, `parsePersonIdent`, `FooterLine` and `getFullMessage` behave as their callers assume. A fetch may still get
too many commits from that walk, which is harmless. The files in an archive of a commit dated after January 2038 get a wrong
time, because JGit keeps commit times in 32 bits.

## Jetty, SSHD and HAProxy

A model read the listeners' settings against SSHD 2.20.1 and the connectors of Jetty 12. No source archive of Jetty 12.1.15 was available, so
it read other revisions from Jetty's repository.

| Assumption | Actual behavior | Evidence | Fix |
|---|---|---|---|
| A stopping Jetty waits `stopTimeout` for its requests. | It lowers the idle timeout of every connection to 1 s (`AbstractConnector.shutdown`). | A request whose client paused for 2 s got status 499. | The node waits for its requests before it stops Jetty. `NodeLifecycleTest` |
| Closing a connector closes its port. | Not without acceptor threads. | The first version of that fix served new connections for 30 s. | The node closes the channel itself. |
| The accept queue bounds the connections. | Jetty accepts without limit, and a connection takes memory and a file descriptor before admission sees it. | Read. | `http.maxConnections`. `AcceptedChannelsTest` |
| `ssh.idleTimeout` covers a client that stops reading. | A socket write has its own limit of 30 s (`NIO2_MIN_WRITE_TIMEOUT`). | Read, not reproduced. | It is set to `ssh.idleTimeout`. No test. |

SSHD calls the authenticator again before it verifies a signature, as `SshListener` assumes. It does so on an I/O thread. While the metadata shard
has no leader, an unknown key can therefore delay other sessions; that is left as it is. [HAProxy's surprises](slow-nodes.md#an-overload-that-sustained-itself) have their own entry.
