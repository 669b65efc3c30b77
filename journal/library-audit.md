# Audit of library and protocol assumptions

A model that did not write the code compared it with the sources of JGit, RocksDB and git-lfs and
with the behavior of stock Git. It reviewed the use of Ratis and gRPC from Legate's side only.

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
  computation of the boundary.
