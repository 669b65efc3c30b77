# A witness outside the disks

## The problem

A site's incarnation was stored on the disks that a restore or a snapshot replaces. Four open bugs followed from that:
[rollback-reuses-numbers](bugs/rollback-reuses-numbers.md), [true-restore-count-reuses-ids](bugs/true-restore-count-reuses-ids.md),
[old-nodes-serve-after-restore](bugs/old-nodes-serve-after-restore.md), and a race in which a cut of 4 s ended a restarted site's comparison
with its peers. Their files argue that no fix exists, and within their premise that is right: rolled-back disks in a cut look exactly like a
restart in a cut. The premise had to change. Something outside the disks must remember.

## What the witness stores

| Option | Result |
|---|---|
| A counter on each node's disk, copied to the witness every two seconds | The first design, rejected on paper. A counter says that a disk is old, but not whether a shard lost anything. The verdict needed a majority rule, which is wrong in both directions: with one member excluded, one wiped and one current, Raft continues without loss, and only one of three counters matches. It also costs a local `fsync` for each tick. |
| A counter in each shard's replicated state | Exact and without calls between nodes, but each tick is a Raft entry, and in the metadata shard it wakes every catalog listener. Not built. |
| The Raft position that each node has applied | Chosen. An applied entry is committed, so a shard is current exactly if some member's log reaches it. It needs no local write and no entry, and an idle site writes nothing. |

Elections extend a rolled-back log too, and a higher term would hide the loss. So a node compares the ends that its logs had before it opened
them, and keeps those in a file until it is confirmed. `WitnessTest.rollbackIsFoundAfterElectionsWithoutWitness` restarts a rolled-back node
three times without the witness.

A node writes its positions once before it serves. Its start has raised the term, so every copy from before that start is found, however
quickly the site then crashes.

## Wrong guesses

- I compared each shard of the topology with the witness. Freshly bootstrapped disks have no topology for their first moments, so the
  empty list passed, and a wiped site counted as current. Two of the first eight tests found it.
- I first let any confirmed node vouch for the site. With five nodes, three holders of one shard can be rolled back while two others keep
  running. Only a holder now vouches for its shard.
- An empty directory cannot mean a new witness, because an unmounted file system looks the same. The catalog therefore stores that the site has
  used a witness. Only `confirm-disks` and `restore --new-witness` accept an empty one afterwards.
- I expected a site with current disks to serve at once. The history checker's first failover then lost an acknowledged push: the former
  primary restarted, and took writes for the 200 ms before its first heartbeat told it of its seal. The push was a legitimate orphan, but an
  avoidable one, so a node now waits for those heartbeats. The same run showed 42 branches under the rejoined site's name that had stayed
  with the primary, so an admission now returns them.

## The last moments

A record wakes the writer, which pauses 200 ms between writes. After an idle time, the witness therefore has a write about when its client has
the answer. Under load it lags by up to 200 ms plus one write to the witness. These are properties of the code, not measurements.

A rollback is missed only if all that it loses is in that window: the snapshot is less than 200 ms older than a crash of the whole site. That takes
continuous replication of the disks, or disks that lose their write cache.

The lost writes cannot be saved, but their numbers must not return. At first I left that open, because it seemed to put the witness on the path of every write.

| Way to close it | Result |
|---|---|
| Reserve IDs in blocks of 1,024 | Chosen. The entry with a block's first ID is in the witness before it is applied, so a rollback to before it is found. Rolled-back disks need an election, and each new term skips the rest of the block. That needs no command and no new file, and an idle shard skips nothing. |
| Reserve review numbers in the same way | Rejected on paper. Users see the gaps, and each election would skip a block in every project. A replica's reserve of 20 would be gone after a few. |
| Reserve only in projects with a recent review, and skip only after a crash of the whole site | Rejected on paper. With 150 reviews an hour in 14,000 projects, nearly every review is its project's first for a long time, and would wait for its reservation. |
| Delay only the acknowledgement of a review | Reads, webhooks and the streams would show the number earlier. |
| Write the witness before applying an entry that uses or grants a review number | Chosen. It leaves no gaps, and also covers a block that the primary has just granted to a replica. |
| A new incarnation after each such crash | A replica could not take one in a cut, which is when it must keep writing. |

The cost is one write of the witness, with two syncs, for a new review, a grant of numbers, a new webhook, and one in 1,024 other IDs. The shard applies nothing else
meanwhile, so a push can wait behind it. A node's shards share a write. The design load has a few such entries a minute.

On a local site of three nodes, four alternating runs of 60 new reviews had medians of 74, 43, 37 and 34 ms with the witness, and 73, 31, 23 and 31 ms while it was bypassed.
The machine had a load average of 200, so this only bounds the cost at about 14 ms on its disk. The throughput of reviews was not measured.

A shard waits for a second at most, and then not again until the witness has taken a write. Stopping instead would let the loss of one NFS server end all reviews at a site, so a rollback to a
time without a witness stays a limit.

## Requests during a rejoin

A rejoining site tunnels requests for projects that it lacks to the primary, over the streams that nodes already use inside a site. Sessions are
local to a site, so the tunnel names the credential, and the primary checks it again.

The admission is a race: a push can commit at the primary just after the admission, and the client's next read is then local. Before the last part
of each response, the site asks whether it is admitted, and if so receives the primary's records. That costs one more round trip for each relayed
request. Declining requests at the primary after the admission would not cover those already running.

Searches were relayed too at first. The history checker then opened a review in an admitted project, and did not find it at the primary half a
millisecond later. Neither site has a complete answer during a rejoin, so searches are refused.
