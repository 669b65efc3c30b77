# Two regressions against format 5

## Problem

One run of the [overload benchmark](overload.md#results) had shown a fetch capacity 12 to 23% below that of 19c51aa9, and half its requests a second when pushes were part of the overload.

## Fetches

async-profiler on one node of each build, with 32 closed-loop clients and one push in 50 operations, on three cores of a busy host. A fetch took 1.04 and 1.08 ms of CPU time against 0.79 and 0.74,
but the host's load changed between the runs, so we compared the shares of each method. The table has those that grew, in percent of the new build's time.

| Work | Share | Cause | Change |
|---|---|---|---|
| Waiting for a slot | about 4, and 2 for the queue itself | A timed wait of a virtual thread wakes the JDK's timer thread. Only a saturated node waits, so CPU time at a fixed rate never showed it. | The wait is untimed. The sampler, which runs every 100 ms while a request waits, enforces the timeout. |
| Looking for claims in flight | 3.7 | The range began at the present millisecond, so the cache of empty ranges never hit, and each listing opened an iterator. | Its start is rounded down to 3 s. A project with less than one fetch in that time gains nothing. |
| Whether this site and node serve the project | 3.5 | Subscriptions, promotions and read copies | None |
| Withheld refs | 2.1 | Two checks for purged and lost objects | None |
| Nested paths | 0.9 | A regular expression | None |

To pay for the last three, two costs that both builds had were removed: a linear search of a chunk of the ref listing (1.4), and Logback's reflection for a thread without a name (0.6).

The changes were not timed apart. [One table](earlier-figures.md#format-version-5-beside-6) has the capacity with all of them, beside format 5's.

## Pushes in the overload

This was no regression. The benchmark counted requests, and a push costs three to four fetches. At five times the capacity of the mix, the pushes alone are more than the site can serve, and they go first.
The benchmark now prints them separately. In the first such run the new build served 1,000 operations and 942 pushes a second, and format 5 served 1,398 and 284. Both counts of pushes include 70 a second
from outside the storm.

Its higher push p99 did not repeat either: 678 ms against 1,204. In the earlier run the clients had been saturated.
