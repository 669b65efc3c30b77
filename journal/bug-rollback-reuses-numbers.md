# A rolled-back site reused numbers (partly open)

**Found by** the developers, who are models, and reproduced by an independent tester, a model.

**Symptom.** A site that started from old disks served old refs and issued a review number again, even with the link up. The project then
stayed stopped.

**Cause.** Readiness did not wait for the first handshake, and the handshake only stopped writes.

**Fix.** `StartupCheck` holds a node back until another node of its site is serving, or each peer was compared or found unreachable. A
handshake that shows lost records starts a recovery. Two things remain. A site that restarts in a cut must write, and its disks are then the
same as after a plain restart at the time of the copy, so no rule can detect that rollback. And a project with two histories still cannot be
resumed: that needs the replica's diverging records rescued under new numbers and IDs, and its copy replaced. There was no time for that.

**Cost.** After a restart of a whole site, readiness waits for one round trip for each 256 projects, or for `federation.linkTimeout` in a
cut. A rolled-back site is unavailable until it has recovered.

**Test.** `RollbackTest`, which now requires all records as soon as the site is ready.
`RecordStreamTest.projectWithTwoHistoriesCanBeResumed` is expected to fail.
