# An acknowledged write that changed nothing applied later

**Found by** an independent tester, a model.

**Symptom.** A write with an `Idempotency-Key` found its value already set. After somebody had changed the value, a repeat, or a
first attempt that a paused node still held, set it again. A removed collaborator became an administrator again.

**Cause.** The request table had a row only for a record, a site-local write or a refusal.

**Fix.** Before a keyed request without an effect is acknowledged, a row makes its later commands succeed without one. `Dispatcher`
stores it, so routes that compare the value themselves and send no command are covered too.

**Not covered.** A request of several commands, of which one had an effect and another changed nothing.

**Cost.** One read for each keyed write, and up to two commits and 30-day rows for one that changes nothing.

**Test.** `RepeatedWriteTest.repeatOfAWriteThatChangedNothingUndoesNoLaterWrite`.
