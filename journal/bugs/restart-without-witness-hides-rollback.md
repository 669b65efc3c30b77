# A stop of one unconfirmed node confirmed rolled-back disks

**Found by** an independent tester, a model.

**Symptom.** Two of three nodes returned with earlier disks while the witness was unmounted, beside a node that had been paused. When one of them
was stopped, the other reported `current`. An acknowledged branch was gone, and a review number was issued twice.

**Cause.** Without the witness, `DiskCheck` counted only members that answered as restarted. The confirmed node then overwrote its positions in the witness.
Also, each start took new recovery floors. Those of a second start include the elections of the first, and their higher term passed for the lost entries.

**Fix.** Without the witness, at least half of a shard's members must be confirmed. `FirstRecoveryFloors` keeps the floors of the first unconfirmed run in a file.
If that run stored none, the node waits for a confirmed majority.

**Cost.** A node that restarts while both the witness and another member are unavailable stays `unconfirmed` until one returns, or until `confirm-disks`.
A start writes one more small file.

**Tests.** `DiskCheckTest.onlyARunningMajorityNeedsNoWitness` and `FirstRecoveryFloorsTest`.
