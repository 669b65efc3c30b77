# An unmounted witness repeated an incarnation

**Found by** an independent tester, a model.

**Symptom.** A rolled-back site was promoted while its witness was not mounted. It took the incarnation of an earlier promotion, and repeated that one's review numbers.

**Cause.** `WitnessDirectory.allocateOrdinal` initialized any writable directory.

**Fix.** Disks that have used a witness take no incarnation from one that lacks the site. `backup restore --new-witness` now initializes the witness itself. `confirm-disks` adopts an empty one at
a detached site too, which otherwise could not return after losing its witness; the disks stay outdated.

**Cost.** One more command after the loss of a witness.

**Test.** `WitnessTest.emptyWitnessAllocatesNoOrdinalUntilAnOperatorAdoptsIt`.
