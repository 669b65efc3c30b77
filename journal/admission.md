# One memory budget for each node

## Problem

With default settings, 120 simultaneous reads of a 7 MB file or six clones of 3.3 million objects ended in
`OutOfMemoryError`. One stalled push that announced 1.4 million objects blocked all large pushes, and forty stalled clones all
clones. Five mechanisms counted requests, clones, downloads, objects and processor time. None counted bytes.

## Options

The rejected ones were not built.

| Choice | Alternative | Reason |
|---|---|---|
| Storage reports what a task reads, and the task reserves a multiple, up to a bound | Each handler reserves for itself | There are about 300 routes, and the next one would forget. |
| The estimate has a bound | Refuse a request that reads too much | A history search reads gigabytes and keeps nothing. |
| A user gets half of what the others leave | A fixed share | With half each, two users block the third. |
| Reservations grow, and one task of each user may use the last quarter of the share | Reserve the worst case first | The worst case of a push is announced by the client. |
| An interrupt inside the transfer evicts a client | Close the connection | It works alike for Jetty, SSHD and a proxied stream. |

## Wrong guesses

- **That the estimate would be enough.** It limits how many requests run, not what one of them keeps. Trees that repeat each
  other, files of four million empty lines and commit messages of 8 MB each needed code that streams or reserves.
  `OverloadTest` then found one more that reading had missed: a comment on such a file built one object for each line of the patch.
- **That a push holds six copies of an inline pack.** Pushes to a stalled shard then waited for memory, and never got the
  shard's quick refusal. A queued push holds three.
- **That forty stalled clones would fill the budget.** At first the test waited for an eviction that never came.
- **That a bounded estimate covers a list of rows.** A scan keeps nothing, but a list keeps everything. Lists now reserve their real
  size, and refs, events and directories are paged from a stream.
- **That a refusal for memory shows that a route's test case works.** It hid that the reviews of a commit could not be listed at all,
  because one branch had messages of 8 MB. Once each route had to succeed, the list of branches and a purge failed in the same way.
- **That the oldest task should always win a deadlock.** A background job then had the only request on a node refused. Jobs now lose.

## The original inputs at full size

One run on commit 4b7b0701: a local cluster of two sites with three nodes each, 1 GiB heaps and default limits, on a shared
32-core machine with a load of about 120. The load went to one replica node. No node died, also after a restart of all six.
Another user made 757 pushes meanwhile; none failed, and the slowest took 0.67 s.

| Input | Result |
|---|---|
| A link definition of 30,000 characters used 8,000 times, as a README and a comment | Both pages in 0.5 s |
| A comment with a 65 KB table | Written and shown in 0.6 s |
| 20 simultaneous views of 5,000 short comments | 0.6 s |
| One view of 750 comments of 60,000 characters | 0.1 s |
| 7,800 such comments | A view, and a search on every node, in 1.5 s |
| 120 simultaneous reads of a 7 MB file | All served in 12 s |
| A push of 5,000 files beside a stalled push that announced 1.4 million objects | 0.4 s |
| A clone of 7 MB beside forty stalled ones from two accounts | 0.2 s |
| Six simultaneous clones of 3.3 million objects, one by Git and five by curl | 105 s |

## The cost of the overload test

On two cores it took 565 s once every route had to succeed. The largest parts were sixteen clients each downloading the same backup
or archive, and walking a tree with one object for every two paths. Now one client reads a long response to its end while the others
stop after 1 MiB, and the tree of a billion paths has wide directories. That took it to 366 and 337 s in two runs, with the email test added.

## Fuzzing

The first run found that JGit's `ObjectId.isId` reads only the low byte of each character, so `İ` passed as a digit and the
parser behind it threw.

## Costs

- A write that gets no memory after its body was read has an unknown outcome, even if it had not written yet.
- One user runs about three requests at once that each read 8 MiB or more, on a 1 GiB heap.

## The send window exceeded a small heap

`LargePushTest` failed with "unable to rewind rpc post data". The first guess was the local load balancer closing a busy node's
connections. The node's log showed an `OutOfMemoryError` instead, in the one run inspected; six of six repeats failed. The window between sites grew to
48 MiB whatever the heap, which holds each byte about twice. Bytes in flight are now bounded by the heaps of both nodes.
