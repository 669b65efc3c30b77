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

## Fuzzing

The first run found that JGit's `ObjectId.isId` reads only the low byte of each character, so `İ` passed as a digit and the
parser behind it threw.

## Costs

- A write that gets no memory after its body was read has an unknown outcome, even if it had not written yet.
- One user runs about three requests at once that each read 8 MiB or more, on a 1 GiB heap.
