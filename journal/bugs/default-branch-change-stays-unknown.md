# A change of the default branch stays half applied after a silent cut (open)

**Found by** a tester (a model), on real processes.

**Symptom.** The request is sent to a replica in the first seconds of a silent cut, and repeated during the cut. Afterwards the branch is protected
but is not the default, and each repeat under that `Idempotency-Key` gets 504.

**Likely cause.** The repeat is refused at a step with a new random ID, and `RefusedKeys.storeRefusal` closes the whole key although the first attempt
is unanswered. That attempt then takes effect.

**Fix.** No fix tried.

**Test.** None. The first request must precede the detection of the cut.
