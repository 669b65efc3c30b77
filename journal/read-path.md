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
