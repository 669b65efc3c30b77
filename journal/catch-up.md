# Catching up under load

## Problem

Two one-hour runs of the history checker aborted because a node copied a snapshot for two minutes and then needed another.
A restored site sometimes needed more than the checker's three minutes. The first guess blamed the checker's 1 MiB Raft log
and the saturated machine. Those only exposed the causes below. No limit of the checker was changed.

## A replica inside a site

| Cause | Evidence | Change |
|---|---|---|
| Only the source of a snapshot kept its log, for one minute. Every node deleted the packs of repacked and moved projects at once. | Read in the source. The logs of the aborted runs were gone, so which of the two struck there is unknown. | A lagging replica renews a hold at every other node of its shard, on entries and on files. |
| The snapshot stream had a flow control window of 512 KiB. | The receiver waited for data in 38 of 54 stack samples, and the source waited to send in 38 of 45. | 4 MiB. |

The wrong guess for the slow copy was its five syncs for each file, which had 2 of the 54 samples.

On one 8-core VM with six nodes, copying a busy shard took 9 to 24 s after 20 minutes of the checker, and 2 to 8 s after
30 minutes with both changes. That is one run each. In the second, none of the 55 snapshots that a running replica needed
was for a missing file. A later run copied 252 snapshots in 43 minutes, the last ones in up to 14 s, and every node recovered in time.

A hold names a log index instead of suspending all deletion, so a replica that fails and retries forever pins nothing
for long. A backup holds files too. Before, it met status 500 for a pack that had just been replaced, and tried again.

## A restored site

| Cause | Evidence | Change |
|---|---|---|
| A project snapshot took one round trip for each 256 KiB of rows. It started again after a lost reply or a change of the sender's leader. | Six of seven projects arrived within 45 s. The one with 2,100 long names arrived only after the faults had ended. | Up to 16 chunks share a compressed request, and the receiver accepts repeated chunks. |
| One pack carried up to 256 MiB of lost history, and each node builds its own. | A sender was killed after 29 MB, and its successor sent 18 MB before the project's first record applied. | Packs start at 2 MiB and double. |
| The receiver committed about 24 records at a time, to protect local writes. | One project applied 100 records a second while the link was idle. | A recovering site commits about 250. |

The wrong guess was the receiver's credit. It stayed at its maximum throughout, so that change was dropped.

With the first change, the schedule that had failed passed, with restores of 158, 16 and 174 s. In it the other site crashes about
every 25 s, and the link was up for a third of the first restore. The gains of the other two changes were not measured separately.

Without those two, the default schedule aborted twice on a restore, after 17 and 43 minutes. With them, the first of these seeds passed
its 17 minutes, with restores of 37 to 111 s. The longer run was not repeated. Of 13 restores in three later runs, twelve took 20 to 137 s.
One, with ten nodes on eight cores, took about 197 s and aborted its run.

A recovering primary also reported stalled streams. It sends nothing by design, and that time had counted against its outboxes.

A project snapshot still starts again when its sender's leader changes, because its consistent view is lost. The limit of three
minutes includes the time that the link is down, so an old backup and a bad run of cuts can still exceed it.
