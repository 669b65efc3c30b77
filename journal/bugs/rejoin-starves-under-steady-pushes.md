# A rejoin never admits a project that takes steady large pushes (open)

**Found by** a tester (a model), on real processes.

**Symptom.** With eight pushes of 1.1 MB a second in one project, the rejoin had not ended after 75 s, although the link kept up.

**Likely cause.** `Rejoins.hasCaughtUp` requires at most 1 MiB in flight, which that rate always exceeds.

**Fix.** No fix tried.

**Test.** None. It needs a cluster of its own.
