# A branch never moves between two replicas (open)

**Found by** a tester (a model), on real processes.

**Symptom.** A branch that was created at one replica stays there after ten pushes at another. Each push crosses two links, and one in a cut is
refused.

**Likely cause.** `Handoff.canMove` lets a replica release a branch only to the primary, and the primary, which relays the push, starts no move.

**Fix.** No fix tried.

**Test.** `AliasDefectsTest.branchMovesToTheReplicaThatPushesIt` is expected to fail. It applies the forwarded pushes at the owner directly, so a fix
in the relay must adapt it.
