# A rescued write that crossed a revocation got no audit flag

**Found by** a tester (a model), on real processes.

**Symptom.** The primary revoked a token in a cut, and the token wrote at the replica, which was retired and rejoined. The write was kept, but `flagged=true` did not list it.

**Cause.** The rescue's record names the primary's current catalog version, which no revocation follows.

**Fix.** The primary finds the first revocation that the orphan may have missed, and the record's first change carries its version. The audit log and a second rescue
start from there. The record keeps its own catalog version, because that selects the site which sends its email.

**Cost.** A revocation that the lost history made after the write flags it too, once it is replayed.

**Test.** `RescueAuthorityTest.auditLogFlagsOnlyTheWriteOfTheRevokedToken`.
