# The rescue of a small push uploads the project's whole history (open)

**Found by** a tester (a model), on real processes.

**Symptom.** The rescue of a file of 7 bytes added 25 MB of packs at the primary, which had advanced `main` since the fork.

**Likely cause.** `OrphanUploader` excludes only those of the primary's current branch tips that its own copy has.

**Fix.** No fix tried.

**Test.** None. It needs a promotion and a rejoin on a cluster of its own.
