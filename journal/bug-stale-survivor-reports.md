# A repeated forced recovery accepted stale reports

**Found by** an independent tester, a model. It was a regression from [planning with reports](bug-survivors-plan-alone.md).

**Symptom.** Three survivors of five recovered, ran and stopped. The operator repeated only the runbook's last step. Two survivors each
continued "the last copy" of one shard, and each lacked the pushes that the other acknowledged.

**Cause.** A survivor compared its current copy with the other survivors' reports from before the first recovery, and selected itself.

**Fix.** `ForcedRecovery` refuses, before it plans, a report that was written before this node last ran. That time is the modification time
of the disk probe's file. Only a running node writes it, so an interrupted command can still be repeated.

**Cost.** After any start, the operator exchanges new reports.

**Limits.** The check compares two nodes' clocks. A stale report passes if its writer's clock was ahead by more than the time from the
report to this node's stop. A node that has stayed stopped cannot detect that another one ran. A copy of the data directory that resets
modification times invalidates earlier reports.

**Test.** `SeveralSurvivorsTest.refusesReportsWrittenBeforeNodeLastRan`.
