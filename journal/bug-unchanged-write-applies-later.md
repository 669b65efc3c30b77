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

**Limit.** The rule for a new default branch is guarded by a read, because a refused request removes that rule and its repeat must add
it again. A node that pauses between that read and its command can still add the rule late.

**Cost.** One read for each keyed write, and up to two commits and 30-day rows for one that changes nothing or has several parts.

**Test.** `RepeatedWriteTest.repeatOfAWriteThatChangedNothingUndoesNoLaterWrite`, `repeatOfAPinThatMovedNothingUndoesNoLaterMove` and
`repeatOfAnUpdateThatKeptTheDefaultBranchProtectsNoBranch`.
