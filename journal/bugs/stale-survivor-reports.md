# A repeated forced recovery accepted stale reports

**Found by** an independent tester, a model. It was a regression from [planning with reports](survivors-plan-alone.md).

**Symptom.** Three survivors of five recovered, ran and stopped. The operator repeated only the runbook's last step. Two survivors each
continued "the last copy" of one shard, and each lacked the pushes that the other acknowledged.

**Cause.** A survivor compared its current copy with the other survivors' reports from before the first recovery, and selected itself.

**Fix.** `ForcedRecovery` refuses, before it plans, a report that was written before this node last ran. That time is the modification time
of the disk probe's file. Only a running node writes it, so an interrupted command can still be repeated.

That compares two nodes' clocks, so a stale report from a fast clock passed. Each report now also has its node's last run time, which only
that node compares, for equality. A node that finds its own report from an earlier run refuses the directory, and keeps that report.
A proof that every other report is current would need a second exchange of files, and was rejected.

**Cost.** After any start, the operator exchanges new reports in a new directory.

**Limits.** A stale report that the operator copies into a new directory passes if its writer's clock was ahead by more than the time from
the report to this node's stop. A node that has stayed stopped cannot detect that another one ran, but that one then
[keeps its newer copy](survivors-plan-alone.md). A copy of the data directory that resets
modification times invalidates earlier reports.

**Test.** `SeveralSurvivorsTest.refusesReportsWrittenBeforeNodeLastRan` and `refusesDirectoryOfEarlierRunWithoutComparingClocks`.
`refusesStaleReportsFromFastClocksInNewDirectory` shows the first limit, and is expected to fail.

**Fixed.** A [salvage](../salvage.md) has no reports and reads no clock. See `SeveralSurvivorsTest.directoryOfEarlierSalvageIsRefused`.
