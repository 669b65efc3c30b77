# A salvaged backup instead of a forced recovery

`force-recovery --accept-data-loss` rewrote each survivor's disk in place, from reports that the operator carried between them. Every survivor
had to reach the same plan alone, so [an unknown survivor](bugs/survivors-plan-alone.md) or [a stale report](bugs/stale-survivor-reports.md) gave
two leaders of one shard, and clocks had to judge the reports.

Now each survivor adds its copies to one backup directory, and the last run selects the newest copy of each shard. One process decides, and the
result is an ordinary backup. A wrong list of survivors can omit writes, but it cannot split the site. This removed the reports, the planner, the
abandoned lineages in Raft, and the two marker files.

| | Before | Now |
|---|---|---|
| Steps with several survivors | Two runs on each, and copying reports | One run on each, then a restore |
| Data copied | None | Each survivor's shards to the backup, and back. With terabytes this takes hours. |
| A survivor that the operator omits | Could continue alone | Its newer writes are missing, and its disk stays intact |

The copying is the cost. It is bearable because another site is promoted or keeps serving meanwhile. A site without peers waits for it.

Copying only the selected copies would save up to half, but needs a first round to compare positions, which is the exchange of reports again.

I expected stale files from an earlier salvage to need a clock too. They do not: a restore starts a new lineage, and copies of two lineages are
refused. My first test of that mixed in files of nodes that held no shard, and rightly saw no refusal.
