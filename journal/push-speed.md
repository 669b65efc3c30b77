# The cost of a push

## Roofline

Computed for a 2 KB pack of four objects; only the sync was measured.

| Step | Latency, ms | CPU on three nodes, ms |
|---|---|---|
| Inflate and SHA-1 of 5 KB | 0.02 | 0.02 |
| Three HTTP requests, about 25 system calls | 0.1 | 0.1 |
| Two round trips in the site (read index, append) | 0.1 | 0.1 |
| One sync on each node, in parallel | 0.3 | 0.1 |
| About 20 key-value writes on each node | 0.04 | 0.1 |
| Total | 0.6 | 0.4 |

Legate adds 7 ms and uses 8 ms of CPU, 5 ms when saturated. It is ahead of the peers, but more than ten
times away from the roofline.

## Profile

async-profiler at 400 pushes/s, as shares of the replica's CPU: request and stream threads 24%,
repacking 22%, applying entries 17%, Raft threads 14%, garbage collection 8%, compilation 6%, gRPC 5%.
Checking the pack, the only work that Git itself demands, is 3%. The rest is flat. By a count from the
code, an unbatched push wakes a thread about 50 times.

## Changes

Only the JVM options were compared by themselves, and only once. The other figures are shares in
profiles from different machines, so they show where time went and prove no gain.

| Change | Evidence |
|---|---|
| `-Xms1g`, huge pages and compact headers (not defaults) | At 400/s: CPU 10.5 to 9.0 ms, p99 70 to 45 ms |
| A snapshot-aware cache of point reads before RocksDB | Native reads 6.8% before; 2.1% and 5.4% after, depending on repacks |
| A small push is checked on local state, and again only if refused | One read-index round trip instead of two |
| Only Javalin's handler stage; Git's routes first; no acceptor; platform selectors | The unused stages were over 1.2% |
| A project's next records wait 25 ms to share a delivery | Not isolated |
| A Bloom filter on memtables | Not isolated |
| Buffering RocksDB's log | At most 1.2%. Removed: see the [library audit](library-audit.md) |
| One proposal lane instead of two, for larger batches | Rejected: its warm-up had not ended after 290 s, against 183 s, in one run |

## Wrong guesses

- **The warm-up.** After 28 s Legate lost to JGit's servlet, with 27% of its CPU in the compiler. Three
  JVMs each compile everything, and each sees a third of the requests. Warm-up is now a count of pushes
  for each JVM.
- **Thread sizing.** Each node was told that it had all of the site's cores, which tripled its budget for
  repacking. Each now sees its share.
- **Ten small machines, one variant on each.** They differed in speed by a factor of three or more, which
  hid every effect. That is why the table lacks isolated gains.
- **Process accounting.** fcgiwrap does not wait for its children, so their CPU time was missing. The
  benchmark now reads the busy time of the server's cores.
- **Failures in the flood.** 29 of 22,030 pushes failed, the first for a missing ref in the advertisement.
  In ten reruns such responses read as empty: the benchmark's client could not read a body that ends with
  the connection. A run with the corrected client showed the limit for each user instead.
- **Short steps.** JGit holds 400 pushes/s for five seconds, but not 250 for a minute.

## Open

- The flood and the clone storm are continued in [isolation](isolation.md).
- Deliveries of different projects could share one call, and shards one log: batches stay near one
  command until the site is saturated.
