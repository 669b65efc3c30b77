# Start-up

`PromisesUnderFaultsTest` failed on two cores, because a restarted node was not ready within three minutes beside five
busy ones. Class loading was 31% of its main thread and linking lambdas 9%. The gRPC server took 23%, nearly all of it for TLS.

All runs used two pinned cores of a 32-core VM. Load on its other cores changed CPU times by up to a half, so only
alternating runs are comparable.

## Each change alone

One node of a running local cluster of six was killed and restarted with production options. The other five ran on
other cores. Three alternating runs:

| Variant | Ready after, s | CPU s until ready | CPU s in the first 12 s |
|---|---|---|---|
| Before | 5.9, 7.1, 6.1 | 10.6, 12.7, 11.2 | 14.1, 15.7, 14.3 |
| AOT cache | 4.0, 3.6, 3.5 | 7.6, 6.7, 6.5 | 11.0, 10.0, 10.2 |
| gRPC's TLS contexts built once | 5.5, 5.9, 5.0 | 9.8, 10.7, 9.0 | 13.4, 13.9, 12.7 |
| No Flight Recorder events in Netty | 6.1, 6.2, 6.1 | 11.0, 11.1, 11.2 | 14.3, 14.2, 14.5 |
| All | 3.1, 2.7, 3.0 | 5.9, 5.1, 5.5 | 10.5, 9.1, 9.2 |

These runs still used the cache's method profiles, which are now [off](#method-profiles).

- gRPC built a TLS context for each channel. Each parsed the key with Bouncy Castle, and encrypted it into a PKCS #12 store.
- Netty's events were 4.7% of the main thread in a profile with the cache. Alone, their removal is within the noise.
- The TLS row includes a limit of ten failed Raft handshakes a second for each peer. It matters only while a peer is down,
  when handshakes were 5.6% of all nodes' CPU time. Its gain was not measured alone.

A single node without load used 14.1 s of CPU time in its first minute before and 8.5 s after. In both cases it then idled at 6% of a core
(one run each).

`PromisesUnderFaultsTest` had failed after 818 s. It passed in 549 s with the cache alone, and in 286 s and 559 s with all
changes. The slower runs were beside a saturated machine. Its duration is still mostly that of restarts, because a site recovers
before its next fault.

## Who creates the cache

| Option | Verdict |
|---|---|
| The release build | The cache is tied to the JDK build, which the operator chooses. Not built. |
| The node, at its exit or in the background | A killed node writes none, and the service cannot write to its installation. Not built. |
| `legate local up` | Training takes longer than the first start would gain. It only uses an existing cache. |
| `legate node create-cache`, whose code the tests call too | Chosen. |

Training with two sites of two nodes took 80 s on two cores, and with one site of two nodes 43 s. The tests' former class
archive was dumped from their first cluster, whose nodes therefore logged "Not a valid shared archive file".

We first relied on the JVM to reject a stale cache, and it did with our class path. With a program of one class, however,
JDK 25.0.3 ran the old class after its jar had changed (JDK-8377932). The cache's name now contains a hash of the jars' names, sizes and times.

## Method profiles

`scale-out --projects 200 --clients 32 --warm-up 100s --duration 10s --rounds 1 --routing RANDOM` against one new node,
which shared its two cores with the client. CPU ms a push, three alternating runs:

| Variant | First 10 s | Mean of 70 to 110 s |
|---|---|---|
| No cache | 6.7, 6.8, 7.5 | 1.78, 1.79, 1.76 |
| Cache with its profiles | 4.6, 7.9, 4.3 | 1.92, 2.30, 1.88 |
| **Cache and `-XX:-AOTReplayTraining`** | 8.8, 7.4, 9.3 | 1.81, 1.78, 1.66 |

The profiles shorten the warm-up, but a warm node was slower, presumably because the training run has few pushes. A node
runs for weeks, so they are off.

## A site that restarts under load

A site with 14,000 projects had needed [42 s](overload.md#results) to return to normal, against a goal of 15. We expected log replay or a scan of all projects, and found neither. In a profile of one node's first
25 s under load, with 1,000 projects, the compilers took 26% of the CPU time, the main thread 5%, and the largest background job, the handshake with the other site, 1.2%. The rest was ordinary requests, at
about 10 ms each in the first five seconds, because the interpreter runs a method 200 times before it is compiled. So the time to recover depends on the spare cores.

The 42 s were measured with two cores for a node, while nearly every request moved a lease across the link, which was a fault of the benchmark. With that fixed and the four cores that a node should have, **no change was needed.**
`restart --cores 12 --primary-cores 8 --warm-up-time 20s --duration 27s --restarts 3` on 32 cores, with other options at each restart of one cluster. The p90 of stock Git's pushes, in ms:

| Options | Ready after, s | 3 to 6 s | 6 to 9 s | 9 to 12 s | 12 to 15 s |
|---|---|---|---|---|---|
| **The defaults** | 6.0 | 1,723 | 251 | 55 | 49 |
| The cache's method profiles | 5.8 | 1,904 | 117 | 57 | 44 |
| `Tier3InvocationThreshold=16`, with `Tier3MinInvocationThreshold=8`, `Tier3CompileThreshold=200` and `Tier0InvokeNotifyFreqLog=4` | 6.3 | 2,195 | 608 | 80 | 51 |

The profiles may gain a second, which is not worth a slower warm node. We also recorded a cache under pushes and fetches instead of the sample data. On three busy cores a node then used 7.5, 5.8 and 4.3 s of CPU time in its first three
intervals of 5 s with those profiles, 7.7, 5.8 and 4.3 without, and 7.4, 6.0 and 4.3 with only C1 (one run each). So no longer training run was built.

## Tried without a clear gain, or left

- Huge pages with `ArchiveRelocationMode=0`, and two carriers without profile replay, made no clear difference to six
  nodes on two cores (one run each).
- The cache omits classes from signed jars (Bouncy Castle, JGit) and picocli's old class files. Removing the signatures
  saved 0.6 of 5.1 CPU seconds in one run. We ship the jars unmodified.
- Unpacking RocksDB's library, SSHD's start with Bouncy Castle, and picocli are now 12 to 17% of the main thread each.
- Six idle nodes with only the C1 compiler use one of two cores in their first minute. The profile is flat: link and Raft
  heartbeats, and a dozen timers. Their intervals are unchanged, because the heartbeats set the time of a failover.
- The minimum of six carriers stays. `CarrierWatchdog` acts only while no carrier uses CPU time, so it would not help
  when two long computations occupy both carriers of a small machine. That follows from the code, and was not measured.

## Six nodes on two slow cores

On 2-vCPU VMs, `legate local up` sometimes exceeded its 240 s. We expected class loading, but the main threads took only 40 of 347
CPU seconds. The compilers took 87, and most of the rest was heartbeats, polls and handshakes in interpreted code. Six idle nodes used
1.5 of the two cores, so a slow start made itself slower. Seconds until ready, on one such VM, whose runs vary by a third:

| Build | Default compilers | C1 only |
|---|---|---|
| Before | 186 | 96; 82 with the AOT cache |
| Connections between sites open one at a time, and the launcher polls one node | 194 | 120 |
| Slower polls during recovery, and cheaper health checks | | 141 |
| Background workers wait for events | | 117 |
| [The new Raft core](raft-core.md) | | 86, 72 |
| Cheaper unary calls, and no wait for a peer that has just refused a connection | | 74, 55, 57; 38, 38 with the cache |
| Release 0.1.0, alternating with the previous row | 125, 101 | |

The second and third rows showed no gain. `legate local up` now chooses C1 when the nodes outnumber the processors, as the tests always did.

## A fault that two cores exposed

`StalledDiskTest` hangs all three disks of a shard. In one run the leader handed the shard to a follower, which never became
ready, so pushes were refused as unavailable instead of filling the queue. `StallDetector` accepted any follower that had
flushed more than the leader, which includes one whose disk hung an entry later. It now skips a follower that has not flushed what it
held at the previous poll. With one disk hanging 150 ms before the others, a transfer was attempted in three of six rounds
before, and in none after. A follower's hang stays invisible until it receives another entry.
