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

In a run with three sites, a small push failed while a node was rolled back. It followed such a push to the same project, and the leader
applied nothing for ten seconds: it proposed an exclusion at 08:59:18.2, and the next phase only at 08:59:28.3.

**Likely cause.** Too little processor time for one command. The push is a single entry, and its shard applies nothing else meanwhile.
With one node a site, only the JVM's quick compiler as in the checker, and no fault, five such pushes took 1.9 to 2.4 s at a load average
of about 40 on 32 cores. Flight Recorder put about a second of each in the apply thread. No method had more than 8% of those samples,
and the profile showed no quadratic step. In the two runs, the acknowledged ones took 3 to 16 s.

**Open.** Not reproduced at a lower load, and not fixed. A cheaper lookup of leases would save at most 28%. An atomic push cannot be split
into several entries, and a longer timeout would weaken the promise.

**Test.** None, because the failure needs a starved machine.
