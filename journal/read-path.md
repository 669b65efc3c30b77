# Clones and fetches beside `git http-backend`, and SSH beside HTTP

## Method

`scripts/benchmark read jgit.git --cores 2 --rounds 5` on an 8-core AMD EPYC VM: JGit's history
(about 224,000 objects, 50 MiB), servers on two cores, Git 2.39 and OpenSSH 9.2 as clients, Git 2.56 after
`git gc` as the peer. The three targets alternate within each round, after three warm-up rounds. "Before"
and "after" are one such run each, not alternated, so the peer's columns show the noise between them.

| Wall ms, median (range) | Peer, before | Peer, after | HTTP before | HTTP after | SSH before | SSH after |
|---|---|---|---|---|---|---|
| Clone | 4390 (3750–4572) | 4292 (4138–4297) | 3990 (3673–4609) | 4440 (3496–4601) | 4470 (4114–4764) | 4649 (4198–4923) |
| Clone, depth 1 | 1195 (1054–1308) | 1102 (1027–1156) | 1818 (1492–1852) | 945 (825–1044) | 2167 (1738–2351) | 1122 (1094–1212) |
| Fetch one commit | 130 (120–170) | 134 (118–188) | 100 (81–148) | 114 (90–156) | 261 (200–321) | 155 (134–181) |
| Push one commit | 223 (174–282) | 281 (181–456) | 92 (79–103) | 93 (87–116) | 235 (207–263) | 130 (116–171) |
| 100 fetches of one commit, 16 at a time | 3265 (2719–3463) | 3038 (2687–3456) | 1507 (1238–1700) | 1547 (1337–1669) | 4376 (4041–4643) | 1870 (1793–1958) |
| Server CPU of those 100 | 6230 (5220–6600) | 5680 (5130–6570) | 1650 (1090–1910) | 1920 (1220–2050) | 3040 (2140–3440) | 1820 (1630–2100) |

## Two changes, which affect different rows

**No delta search in a fetch.** The worst gap was the shallow clone, and 87% of a profile's samples were
in JGit's search for new deltas for objects whose stored base is not sent. Sending those whole took the
HTTP clone from 1818 to 945 ms and made its pack 0.9% larger (8,750 to 8,831 KiB). A tree of many nearly
equal files would lose more.

**No sntrup761 key exchange.** SSH added 143 ms to a push. Without this algorithm, which OpenSSH
9.0 to 9.8 prefer, it adds 37 ms: a push went from 235 to 130 ms. The cost is that those clients use
X25519 and lose post-quantum key exchange. Later clients get ML-KEM, which was not measured.

## Wrong readings and what remains

- The peer first appeared to use a tenth of Legate's CPU, and none at all for a push. Process accounting
  missed the processes that fcgiwrap starts. The benchmark now reads the busy time of the server cores,
  which also charges Legate's three idle nodes to the peer. That inflates the peer's figure, so the ratio
  of 0.34 for 100 fetches is a lower bound.
- A full clone is bound by the client's `index-pack`. On one warm node it costs about 400 ms of CPU as a
  copy of the bitmap pack; the first three cost 1,400 to 1,650 ms.
- A clone that does not want the whole pack, such as `--single-branch` or any clone after a branch was
  deleted, copies entry by entry: about 1,150 ms of CPU, and one second more of wall time. Copying ranges
  of adjacent entries would close that gap; JGit's pack writer has no interface for it.

## Fetches without JGit's UploadPack

`--deepen` needed a boundary that JGit cannot compute. The profile at peak load gave a second reason: 88% of
`UploadPack`'s time was the bitmap walk, which visits everything pushed since the last full repack to send one
commit. Version 2 now has its own planner and pack writer.

### Roofline

Estimates, at 1.5 GB/s for SHA-1 and for a socket write.

| | Work | CPU ms |
|---|---|---|
| Fetch of one commit | Two HTTP requests, 0.05 ms; about 25 objects found, inflated and hashed, 0.15 ms | 0.2 |
| Clone of about 25 MiB | One read from the page cache, SHA-1, one socket write | 40 |

### Gain

`scripts/benchmark fetch --nodes 1 --cores 3 --monorepo-files 20000 --rounds 7`, builds alternating on one 8-core
AMD EPYC VM. CPU milliseconds in the last round of each of three runs, with the compiler still busy. The two
changes are in one commit, but affect different rows.

| | Change | JGit | Own |
|---|---|---|---|
| Ref listing and fetch of one commit | Compare trees with their parents | 1.44, 1.27, 1.67 | 0.66, 0.64, 0.88 |
| Clone of one branch | Copy entries in file order, selected by a bit set | 242, 229, 271 | 87, 92, 48 |

A profiled run at 51 ms a clone copied the whole pack; the slower runs probably sent only part of theirs. Planning
and writing are now a small part of a fetch. The rest is HTTP, waking threads, the request log and authorization.

`scripts/benchmark read jgit.git --cores 2 --nodes 1 --rounds 3 --warm-up-rounds 2`, one run, with a profiler on
Legate. The peer's CPU time no longer includes the idle node. Medians and ranges in milliseconds:

| | `git http-backend` | Legate, HTTP |
|---|---|---|
| Clone, wall | 4,423 (3,859–4,537) | 4,095 (3,787–4,248) |
| Clone, CPU | 660 (650–710) | 500 (500–530) |
| Depth 1, wall | 1,108 (1,036–1,117) | 717 (664–783) |
| Fetch of one commit, wall | 130 (113–181) | 78 (70–156) |
| 100 fetches, CPU | 4,790 (4,610–4,920) | 930 (900–1,000) |

### Costs and surprises

- A shallow clone's pack is 5.6% larger than Git's, against 0.9% before, because whole objects are now compressed
  for speed.
- A fetch below 1 MiB sends a moved file again.
- The first version announced every commit on a `--shallow-since` boundary, also one hidden behind another. A
  later `--deepen` then failed. Random histories in the comparison with `git upload-pack` found that in 4 of 27
  scenarios; the committed seed did not.
- Reading a `fetch` command without a read index was rejected unbuilt: `include-tag` could miss a tag that the
  client had just been shown by another node.

## Protocol version 0

JGit keeps commit times in 32 bits, so `--shallow-since` took commits after 2038 for old ones. The planner now parses
the time itself. `UploadPack` has no hook for that, so version 0 moved to the planner too, and gained `--deepen`. Its speed
was not measured. JGit's walks still order commits by the 32-bit time, which they treat like any clock skew.

Two comparisons with `git upload-pack` then lacked a tag. The tag object had arrived: over HTTP with version 0, Git 2.39
does not create the ref of a tag on a commit that the same fetch has deepened.
