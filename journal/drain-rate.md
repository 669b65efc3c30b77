# The rate of a drain

## Problem

A drain should fill 90% of 1 Gbit/s while push p99 stays within 1.25 times. It used 17 to 25%, and large pushes failed.
[Sites](../docs/sites.md#measured-drain) has the method and the present figures. Both goals are still missed.

## The machines' limit

Plain TCP from a Python script filled the link. When it also copied each byte to the two other nodes and synced it, a 4-core node
was 37 to 57% busy: the network is a tunnel on the same cores, and the first write to a page of the cache is slow. Peak load
alone takes 35 to 50%. So on these machines, no design reaches the link's rate with idle processors left for users.

## Steps

Each row is one run. Rows marked ½ drained 10,000 and 250 updates instead of 25,000 and 500, so the start weighs more. Each row has
several changes, which were not measured alone. The p99 is that of pushes at the primary, in ms; connected, it was 40 to 108.

| Build | Small, Mbit/s and p99 | 12 MB, Mbit/s and p99 | One 300 MB push |
|---|---|---|---|
| f27a6de | 172, 131 | 252, 186 (½); three fetches failed | 13.4 s |
| cd5c13b | 180, 199 | 275, 105 for the last third | 8.1 s |
| The new receiver (e9c1d49) | 131, 170 | 189, 125 | 15.8 s |
| Faster recovery of the credit, combined writes, deferred repacks (½) | 230, 351 | 320, 252 | 14.5 s |
| Waiting for the copies, a low start under load, batches sized by rate (½) | 226, 229 | 458, 216 | 7.2 and 6.2 s |
| Growth limited by idle processors | 232, 142 | A push was refused in the cut | 6.9 and 5.9 s |
| Uploads wait for a slow node, on a newer Raft (dd481e7) | | 500, 120 | 9.0 s |

In f27a6de, a replicated small push cost the primary 19 ms of processor time, and the connected lag p99 was 191 ms. In later
runs of 80 pushes, that p99 ranged from 126 to 198 ms, against a goal of 145.

## Wrong guesses

- **Slow commits limit the large drain.** Counters for each signal showed 6 of those against 21 to 55 for busy processors. One
  half second above 80% cut the credit, which took twenty seconds to recover. The nodes averaged 65%.
- **Then let it grow faster.** It overshot every ten seconds, and each overshoot delayed pushes by 200 ms. Growth now shrinks with
  the idle share of the processors.
- **A delivery can follow its file at once.** That saved a round trip and doubled the time. It asked the other nodes for the file just
  before their last chunk, so they fetched all of it again.
- **A small window means a slow link.** A low credit also keeps the window small. The batches then fell below the size at which
  blobs move to a pack, which costs more for each byte.
- **Waiting twice as long as the majority is enough for the third node.** A node that lost a quarter of its processors to its host
  collected ever more concurrent downloads, fell 13 s behind and refused a push as "catching up". Uploads now wait up to
  `cluster.requestTimeout` longer for a healthy node. Only the benchmark covers this, and a slow host cannot be ordered.

In the last profile of a small drain, applying entries took 14% of the Java samples, users' requests 13%, storing files 8% and
repacking 5%. Nothing else stood out. The tunnel took another 0.6 cores.
A single file arrives at 50 to 60 MB/s with idle processors. The cause was not found.
