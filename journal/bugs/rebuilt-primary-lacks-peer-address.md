# A rebuilt former primary never rejoins without the address of its peer (open)

**Found by** a tester (a model), on real processes.

**Symptom.** A lost primary is bootstrapped again with its configuration, which lacks the replica that `site add` introduced. `site rejoin` keeps
waiting, and reports only a disconnection. The log says that `federation.addresses.SITE` is not set, and setting it helps.

**Likely cause.** The addresses from `site add` were on the lost disks, and `PeerLink` only logs that one is missing.

**Fix.** No fix tried.

**Test.** None. It needs a promotion and a rejoin on a cluster of its own.
