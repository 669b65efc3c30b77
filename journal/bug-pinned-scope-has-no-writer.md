# A pinned scope with a delegation has no writer in a cut (open)

**Found by** an independent tester, a model.

**Symptom.** With `refs/heads` pinned to the primary and `PAY-*` delegated to the replica, both sites refuse to create the first `PAY-…`
branch in a cut.

**Cause.** The primary needs the delegate's claim, and that claim gives the scope to the primary.

**Open.** Not attempted, for lack of time. Ignoring the delegation under a pin is unsafe while a claim from before the pin may be in flight.
The claims could be made in the background instead.

**Test.** `DelegationsTest.pinnedSiteCreatesADelegatedNameWithoutTheDelegate` is expected to fail.
