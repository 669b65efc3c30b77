# A push of 2,100 refs had an unknown outcome while one disk was slow (open)

**Found by** the history checker, in a one-hour run on `e0b37580` at a load average above 200. A model read its logs.

**Symptom.** A push that creates 2,100 branches with names of 1 KB ended after 18 s with "outcome unknown". It went to frankfurt-5, while
frankfurt-6 had the slow disk.

| Time | Log |
|---|---|
| 07:59:37.6 | The push starts, 4 s before the fault |
| 07:59:43.0 | frankfurt-6 leaves its requests and shards to the others |
| 07:59:49.0 to 07:59:54.0 | frankfurt-5 "cannot replicate to frankfurt-7" at three moments, because of timeouts. No fault was injected there. |
| 07:59:55.5 | Another write: "shard 2 of site frankfurt did not confirm the write in time" |
| 07:59:55.7 | The push ends |

**Cause.** Not established. Both of frankfurt-5's peers were slow at once. The logs do not show whether the machine's load or the large
record stalled frankfurt-7.

**Open.** Not reproduced. The next step is this push with one slow disk on an idle machine.

**Test.** None.
