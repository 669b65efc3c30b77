# Recoveries took over three minutes under faults

**Found by** the history checker, in three long runs on an overloaded machine. Models read the logs.

**Symptom.** The runs aborted with "did not recover in PT3M". Each site finished unaided.

| Commit | Recovery | Logs |
|---|---|---|
| `e0b37580` | 263 s | Nine cuts and a crash of the other site. Seven busy projects then needed 87 s with the link up. |
| `fcd0a4cf` | 212 s | Six cuts and three crashes of the other site. The same projects then needed 45 s. |
| `e63c6661`, short retention | 197 s | 159 snapshots, most of tiny projects, ended at about three a second. Four busy projects ended last. |

A restore without faults, with 62,000 records to recover, took 27 s. Its thread dumps showed the first cause.

| Cause | Fix | Test |
|---|---|---|
| During a recovery, `LocalSite.isRecovering` confirms its answer with another node. The receiver called it under its lock for each delivery, and for each waiting delivery every 100 ms. Commits and replies queued behind those round trips: the lock's holder was in that call in 9 of 12 samples, and about 600 sampled threads waited for the lock. | The receiver confirms it once for each commit, and otherwise reads its own copy. | `ReceiverTest.confirmsTheRecoveryStateOnlyForACommit` |
| When the peer lacked a record's objects, the later deliveries waited there until their timeout. They filled the sender's window, which the pack of those objects needed too. In a run with extra logging, one such wait took 7 s. | Up to 16 MiB of those deliveries leave the window. | `ReplicatorTest.sendsAClosureWhileTheDeliveriesThatNeedItFillTheWindow` |
| A node sent eight snapshots at a time. A large project kept its slot through cuts, and a tiny one for three round trips. | Projects with up to 1 MiB of Git objects have 32 slots of their own. | `SnapshotSlotsTest`, written with the fix |
| Each attempt sent a window of a file or a large record from its start, before the peer's offset arrived. In a trace, a record of 18 parts took 78. | In a backlog or a retry, a large record and the attempt's first large file wait for the reply to their first piece. | `ReplicatorTest.interruptedRecordRepeatsOnlyOneStoredPart`, `interruptedFileRepeatsOnlyOneStoredChunk`; both failed before |

[Lost progress](snapshot-restarts.md) is another cause. How much each added to these runs is not known.

**Cost.** A node can hold 40 database snapshots for each peer instead of eight. A receiver can hold 16 MiB more for each sending node.
A resumed transfer takes one more round trip.

**Limit.** The checker's three minutes include the time in which the link is cut or throttled, or the other site is down.

**Open.** Four of the seven recoveries in a one-hour run on `3f8ef8a9` took 229 to 374 s. After the last fix, two of eight took 376 and 472 s
in an hour on `e34bc77f`. The first of them met 26 faults of the link and 18 of the other site's nodes.
Each attempt also waits for the projects that were created since the recovery began (read).
