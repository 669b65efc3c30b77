# Review number reservations

## Problem

A replica numbers reviews from a block that the primary granted before the cut. A block that is large
enough for the busiest project gives every idle project four-digit numbers.

## Options

`scripts/benchmark numbers`, two sites of three nodes, 190 ms. The busy project opens 150 reviews
while connected and 1,200 in the cut; the new one has no history and opens 5,000 in the cut. The
figures are counts, so each policy ran once. All 6,352 numbers were distinct and listed at both sites.

| | Fixed block of 1,000 | Adaptive |
|---|---|---|
| Busy project: reviews beyond the reserve | 350 | 0 |
| Busy project: the primary's first number | 1,001 | 11,742 |
| New project: reviews beyond the reserve | 4,000 | 4,980 |
| New project: the primary's first number | 1,001 | 21 |
| Numbers held unused by 14,000 idle projects (computed) | 14,000,000 | 280,000 |

Without the overflow block, each review beyond the reserve would be a refused push. With it, neither
policy stalls, and the adaptive one only decides how often users see eight digits.
`NumberReservationsTest` runs the same policy with an injected clock: a 72-hour cut at 150 reviews an
hour uses no overflow number, and a month of one review a day stays below number 130.

## Decisions

- The primary estimates the rate, from the `consumed` changes in its log. A replica that asked for
  refills would need a request path and would still wait for the same link.
- The estimate and its log position are stored in the Raft entry of the refill, so a restart or a new
  leader continues from them. Only projects with a new review are analyzed, once a second, with one
  entry per shard; idle projects cost nothing.
- The rate is a sliding 60-minute count. Fixed hourly buckets would halve a burst that straddles the
  hour.

## Cost

The primary's numbers in a busy project jump past the replica's reserve, to five digits here, and
numbers do not tell which of two reviews is older. The reserve is capped, because one scripted burst
of 5,000 would otherwise take 450,000 of the ten million short numbers.

The switch `federation.fixedNumberBlock` has been removed. Commit f27a6de has it.
