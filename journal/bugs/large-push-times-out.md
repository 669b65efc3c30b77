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

**Seen again** in `PromisesUnderFaultsTest`, with two clusters on four cores. A shard served no read or write for 12 s, at its leader and at a follower, and a small push to another project ended as unknown.
Such a push was under way for 25 s around that time. We first suspected a record listener that waits for a lock, and found none. No stack was recorded, so a member now logs its applying thread's after four seconds.

**Reduced.** `SmallTableCache` serves the nearly empty tables in which each name and its ancestors are looked up. One such push in process, in CPU ms of the applying thread, without the first of eight:

| | Before | With the cache |
|---|---|---|
| Only the quick compiler, two runs | 1,291–1,699 and 1,529–1,906 | 1,115–1,353 and 925–1,209 |
| Both compilers, one run | 725–940 | 517–628 |

The rest is mostly encoding, copying and hashing keys of 1 KB, for which the quick compiler has no intrinsics. Lookups of leases are about a fifth of it.

**Reduced again.** async-profiler showed seven lookups of each name's lease, and seven reads of its aliases. Now:

- `ScopeKeys` caches the keys of a name's scopes, and a `Key` its hash.
- Two of the lease lookups are skipped where their result cannot matter.
- A push of 100 refs or more first reads whether its user has any alias. Its record then depends on all of that user's aliases.

With only the quick compiler the same push took 958 to 1,088 ms instead of 1,215 to 1,731, in one run of seven pushes each on a busy machine. The changes were not timed apart. By their shares of the
profile, the lease lookups gave 16 points of 86, and the aliases 8. Between two real nodes with that compiler it is acknowledged after 2.3 to 3.2 s, and after 4.5 s as their first such push. With names of 25 characters it takes 0.6 s.

**Reduced a third time.** A `Key` caches the hashes of its prefixes, and `Key.of` the last long names. The footprint's hashes are no longer boxed, one more lease lookup is gone, and a
large record is hashed once instead of three times. With the quick compiler and one node a site, in samples of the applying thread for five pushes, one run each on a busy machine:

| | Before | After |
|---|---|---|
| The origin | 880 | 750 |
| The receiver | 611 | 395 |

The changes were not timed apart. The client still waited 1.1 to 1.4 s. No step is superlinear in the number of refs, and the limit of 64 MiB of reads bounds names with many components.
We rejected a cache of absent lease rows across lookups: it would change what counts against that limit, and could do so differently on each node.

**Open.** The goal was milliseconds, and what remains is flat. A ref needs about 50 point reads and three rows, each with a key of up to 1 KB that is encoded, hashed for the record's footprint and compared in two
write buffers. SHA-256 of the record and of the ref checksum alone takes 90 ms without an intrinsic.

The shard still applies nothing else meanwhile. An atomic push cannot be split into several entries, and a longer timeout would weaken the promise.

**Test.** None, because the failure needs a starved machine.
