# Revocations in a cut cause one catalog write for each project (open)

**Found by** a tester (a model), on real processes.

**Symptom.** 400 revocations and pushes to 40 projects caused 16,224 commands in 30 s.

**Likely cause.** `RevocationChecker` publishes a setting for each pair of a revocation and a project, each in its own commit.

**Fix.** No fix tried.

**Test.** None. It needs a cluster of its own.
