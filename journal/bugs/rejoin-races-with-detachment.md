# `site rejoin` failed while the site detached itself

**Found by** the history checker, in its first loss of a primary: "witness/identity was changed concurrently (HTTP 409)".

**Cause.** The command had been repeated through a cut. When the link returned, it arrived together with the heartbeat that told the site of its seal. Both write the identity of the disks with a compare-and-set, and the rejoin lost.
An operator could have repeated the command, but the ordinal was used up. That gap means that other disks may have rejoined, so the former primary would not have returned its short review numbers.

**Fix.** `SiteWitness.beginIncarnation` stores the same ordinal again unless another incarnation has begun. Its callers decide again whether the disks are intact. `WitnessTest` has the case.
