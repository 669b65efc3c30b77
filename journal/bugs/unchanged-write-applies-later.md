# An acknowledged write that changed nothing applied later

**Found by** an independent tester, a model.

**Symptom.** A write with an `Idempotency-Key` found its value already set. After somebody had changed the value, a repeat, or a
first attempt that a paused node still held, set it again. A removed collaborator became an administrator again.

**Cause.** The request table had a row only for a record, a site-local write or a refusal.

**Fix.** Before a keyed request without an effect is acknowledged, a row makes its later commands succeed without one. `Dispatcher`
stores it, so routes that compare the value themselves and send no command are covered too.

The first fix missed requests of several commands, of which one had an effect and another changed nothing. A repeated pin moved its
lease back, and a repeated update of a project protected its former default branch again. Such routes (pins, releases, archiving and the
default branch) now store the row after every success. Doing so for all routes would add a commit to each keyed write, and stop a
repeat from completing a partial stack merge.

The rule for a new default branch was still guarded only by a read, so a node that paused after the read could add it late. Its command
now has the ID of a *reversible step*, which is unique to the attempt. The request's stored outcome stops such a step, but the step is no
effect of the request.

A request that the catalog refused removed the rule that it had added, even if another request had meanwhile made that branch the default.
Nothing removes the rule now. The update is first evaluated without a write, so an invalid one adds no rule. If the catalog refuses it
afterwards, the rule stays and the outcome is unknown.

**Limit.** A repeat of that request with the same key can be refused, although the first attempt's rule stays (read, no test).

**Cost.** One read for each keyed write, and up to two commits and 30-day rows for one that changes nothing or has several parts.
A change of the default branch at a replica takes one more round trip.

**Test.** `RepeatedWriteTest.repeatOfAWriteThatChangedNothingUndoesNoLaterWrite`, `repeatOfAPinThatMovedNothingUndoesNoLaterMove` and
`repeatOfAnUpdateThatKeptTheDefaultBranchProtectsNoBranch`.
`RequestTableTest.completedRequestStopsTheReversibleStepOfAPausedAttempt` was written with its fix; no test pauses a real node there.
`ProjectSettingsAcrossSitesTest.refusedChangeOfTheDefaultBranchKeepsTheRuleOfAConcurrentOne` was seen to fail.

**Fixed,** for the limit above. The step was called reversible although nothing reverted it any more. It is now an ordinary step with an ID for
each attempt, so it counts as an effect, and the repeat's outcome is unknown instead of refused.
Test: `ProjectSettingsAcrossSitesTest.repeatOfAnUpdateThatOnlyAddedItsRuleIsNotRefused`.
