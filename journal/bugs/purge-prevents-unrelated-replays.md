# One purged object keeps unrelated orphans from being replayed (open)

**Found by** a tester (a model), on real processes.

**Symptom.** Another user's unrelated branch became a rescue ref.

**Likely cause.** `OrphanReceiver` looks for purged objects once in the pack of up to 200 orphans, and applies the result to each.

**Fix.** No fix tried.

**Test.** None. It needs a cluster of its own.
