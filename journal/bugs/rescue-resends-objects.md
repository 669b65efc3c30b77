# A rescue sends the same objects again in each batch (open)

**Found by** a tester (a model), on real processes.

**Symptom.** 80 MB of orphans on a protected branch took 445 and 473 MB in two runs.

**Likely cause.** The primary offers only the tips of 1,000 branches as common history, and no rescue refs.

**Fix.** No fix tried.

**Test.** None. It needs a cluster of its own.
