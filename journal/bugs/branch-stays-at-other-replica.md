# A branch never moved between two replicas

**Found by** a tester (a model), on real processes.

**Symptom.** A branch that was created at one replica stays there after ten pushes at another. Each push crosses two links, and one in a cut is
refused.

**Cause.** `Handoff.canMove` lets a replica release a branch only to the primary, and the primary, which relays the push, starts no move.

**Fix.** The owner decides the handoff by the usual rules, and releases the lease to the primary as a loan whose home site is the pushing replica. The primary then grants it as it returns any
loan, so the move survives a crash or a cut. The count of quick handoffs goes with it, so a contended branch still moves less and less often.

**Rejected.** A grant by the relaying primary: it would need a second copy of the rules, and would be lost with its request.

**Cost.** The primary owns the branch for `federation.linkTimeout` in between, and keeps it through a cut that begins then.

**Test.** `AliasDefectsTest.branchMovesToTheReplicaThatPushesIt`, which failed before the fix.
