# Events are ordered by version vectors

Four decisions compared the wall clocks of different sites: whether a record fell into an earlier active period of a webhook, whether it
preceded a project's transfer, what the default branch was when a branch was pushed, and whether a write followed a revocation. Testers,
which were models, broke three of them with a backlog or a fast clock. A search of the source for comparisons of times found the
others. The options below were reasoned about, and only the chosen ones were built.

## A hook's active periods

Live delivery goes by arrival: a hook gets what its site applies while it is active. Only a restore has to reconstruct that.

| Option | Judgment |
|---|---|
| Times of activation and deactivation (before) | Wrong in both directions for any backlog, even with perfect clocks. |
| A marker record in each project's own stream | Its dependencies are the vector, for free. But archived projects take no records, and an organization's hook would write 14,000. |
| One set of settings for each activation | A lookup reads up to 32 buckets. |
| Each project's list of periods, in buckets of the catalog's settings (chosen) | One lookup. A period without records is dropped, so idle projects keep one or two. |

Buckets are ranges of 512 project IDs. The earlier consistent hash moved entries when the count grew, which is unsafe once a bucket
holds history and the writes can be interrupted. A period names its activation. My first design alternated starts and ends in one list,
and a delayed end could then close the next activation, which would have dropped events. The end is read after the deactivation commits, and
a missing bound makes a period larger, so each failure sends too much rather than too little.

The cursor also compared two activation times, which come from different nodes. An activation's time is now at least one more than the last.

Hooks of format 5 and earlier have no periods. Reading their start points would have kept the old mechanism alive, so such a hook gets everything
that the restored site receives after its backup. The log shows that by arrival times of the site's own clock. One gap remains: if such a hook
was inactive at the upgrade, a restore of an older backup does not repeat the events of its last period before the upgrade.

## Revocations

An [earlier attempt](bugs/fast-clock-drops-events.md) found that causal order cannot separate a write just before a revocation in a cut from
one just after it. That is true, and we now flag both: the administrator who revoked could have seen neither. A write is clear only if the
primary had received it first. Each log entry therefore stores the catalog version at its arrival, which the delivery's command already had.

Only the primary's log shows that order. Asking the primary for each listing would fail in a cut, and acknowledgements cannot tell a replica,
because one can overtake the catalog. So the primary publishes the first concurrent sequence number as a setting, once for each revocation,
project and stream that has such a write. The comparison of clocks stays, but can only add flags: it covers entries of earlier formats.

The cost is more flags. All of a user's writes earlier in the cut are flagged, and a restored primary flags the replicas' writes that it
receives again, if their users lost access since.

## Transfers

A replica's push in a cut is concurrent with a transfer, so either all such pushes reach the new organization's hook, or none. They now
do. The new owner can fetch them and read them in the audit log anyway, while a dropped event is a missed build. This reverses half of
[an earlier fix](bugs/organization-hook-after-cut.md), which also dropped the later pushes unless a push at the primary happened to come first. The
primary's own records are ordered exactly, by their catalog version.

## Writes during a deletion

The authors of writes that cross a project's deletion get a notice. A write that reached the primary between the deletion and the closing got none if its
site's clock was behind. The catalog version at its arrival now decides, and clocks only add notices, as for flags.

## What still reads a clock

| Decision | Why |
|---|---|
| Which rebuilt events precede a transfer, and a rebuilt push's list of commits | [Only for rows from before format 6](clock-skew.md), which have no dependencies. |
| Which of two concurrent edits of one field of a release wins | The hybrid logical clock respects causal order. Nothing else orders concurrent edits. |
| Ages: of a delivery, of an email, of retention | They are durations, and use the time of most nodes. |

## Not done

Webhooks do not follow the log through `LogFollower`. It polls and reads a shard's projects in turn, while the dispatcher renders 16
projects at once as soon as a record applies, and must also resume queues that have no new record. It would replace only the sweep.
