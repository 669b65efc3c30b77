# A restored primary needed 263 s to recover under faults (open)

**Found by** the history checker, in a one-hour run on `e0b37580` on an overloaded machine. A model read its logs.

**Symptom.** The run aborted: "frankfurt did not recover in PT3M: frankfurt-6 is not ready or is recovering from a backup". The checker
names the first node that it asks. The whole site was recovering, and it finished unaided.

| Time | Log |
|---|---|
| 08:27:54 | "Site frankfurt is recovering as incarnation 4" |
| 08:28:05 to 08:30:50 | The link goes down nine times. Bangalore crashes once, has seven faults of single nodes, and moves 12 projects. |
| 08:28:19 to 08:30:45 | "recover-after-restore will be retried", five times |
| 08:32:17 | "Site frankfurt has recovered", 87 s after the link's last return |

The stored wait reasons fall from 881 incomplete streams to 7. Those are the workload's seven busy projects, which then finished one by one.

**Cause.** Not fully established. The recovery waited for the data of the busy projects, and the link was never up for more than 26 s.
The logs do not show what limited the last 87 s, or whether [a snapshot restarted](bug-snapshot-restarts.md).

**Open.** `47794bda`, which keeps a recovery's progress through cuts, is later than the run. Its effect on this case was not measured.

**Test.** None.
