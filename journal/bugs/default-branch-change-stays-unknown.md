# A change of the default branch stayed half applied after a silent cut

**Found by** a tester (a model), on real processes.

**Symptom.** The request was sent to a replica in the first seconds of a silent cut, and repeated during the cut. Afterwards the branch was protected
but was not the default, and each repeat under that `Idempotency-Key` got 504.

**Cause.** The refusal of the repeat closed the key before the first attempt was canceled, which the cut prevented. That attempt then applied its step, so the request
could neither continue nor be refused.

**Fix.** A closed key with an applied step counts as open. No client has got that refusal, because it is reported only once no attempt can take effect.

**Test.** `RequestTableTest.reopensAClosedRequestWhoseUnansweredStepTakesEffect` and `SilentCutTest.changeOfTheDefaultBranchIsCompletedOrHasNoEffect`.
